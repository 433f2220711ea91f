//! The cleaner's hardest case: random 64 KiB overwrites, nine in ten of them to a tenth of the blocks, with
//! an fsync every 8 MiB. A few blocks are read through another mount after each, and all at the end.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use super::{Steady, Tenant, run_steady, timed_save};
use crate::client::Client;
use crate::data::Content;
use crate::report::Report;
use crate::{Error, Result};

const NAME: &str = "blocks";
const BLOCK_BYTES: u64 = 64 << 10;
const BLOCKS_PER_FSYNC: usize = 128;
const SPOT_CHECKS_PER_FSYNC: usize = 2;

pub fn run(steady: &Steady, mounts: &[PathBuf]) -> Result<Report> {
    run_steady("overwrite", steady, mounts, |quota_bytes| Overwriter {
        blocks: (0..(quota_bytes / BLOCK_BYTES).max(10)).map(|_| Content::fresh(BLOCK_BYTES)).collect(),
    })
}

struct Overwriter {
    blocks: Vec<Content>,
}

impl Overwriter {
    /// The hot blocks are every tenth, so that they begin mixed in with the cold ones.
    fn draw(&self) -> usize {
        let tens = fastrand::usize(..self.blocks.len() / 10) * 10;
        if fastrand::u8(..10) == 0 { tens + fastrand::usize(1..10) } else { tens }
    }

    fn write(&self, client: &Client, blocks: impl IntoIterator<Item = usize>) -> Result<()> {
        let (path, mut bytes) = (client.dir.join(NAME), Vec::new());
        let open = || File::options().write(true).create(true).truncate(false).open(&path);
        let file = client.call("open", &path, open)?;
        for block in blocks {
            self.blocks[block].fill(&mut bytes);
            client.call("write", &path, || file.write_all_at(&bytes, block as u64 * BLOCK_BYTES))?;
        }
        client.call("fsync", &path, || file.sync_all())
    }

    fn read(&self, witness: &Client, blocks: impl IntoIterator<Item = usize>) -> Result<()> {
        let (path, mut bytes) = (witness.dir.join(NAME), vec![0; BLOCK_BYTES as usize]);
        let file = witness.call("open", &path, || File::open(&path))?;
        for block in blocks {
            let start = block as u64 * BLOCK_BYTES;
            witness.call("read", &path, || file.read_exact_at(&mut bytes, start))?;
            if let Some(offset) = self.blocks[block].first_difference(0, &bytes) {
                return Err(Error::WrongData { path, offset: start + offset });
            }
        }
        Ok(())
    }
}

impl Tenant for Overwriter {
    fn move_in(&mut self, client: &Client) -> Result<()> {
        self.write(client, 0..self.blocks.len())
    }

    fn step(&mut self, client: &Client, witness: &Client) -> Result<u64> {
        let drawn: Vec<usize> = (0..BLOCKS_PER_FSYNC).map(|_| self.draw()).collect();
        drawn.iter().for_each(|&block| self.blocks[block] = Content::fresh(BLOCK_BYTES));
        timed_save(client, || self.write(client, drawn))?;
        self.read(witness, (0..SPOT_CHECKS_PER_FSYNC).map(|_| fastrand::usize(..self.blocks.len())))?;
        Ok(BLOCKS_PER_FSYNC as u64 * BLOCK_BYTES)
    }

    fn check(&self, witness: &Client) -> Result<()> {
        self.read(witness, 0..self.blocks.len())
    }
}
