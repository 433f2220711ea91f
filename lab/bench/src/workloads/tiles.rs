//! A renderer's sampling: small reads at random places in many textures, some far more popular than others.
//!
//! The first mount publishes, and all the others read. A read is cold if its node has asked for none
//! of its bytes before.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use serde::Serialize;

use crate::client::Client;
use crate::crew::{Crew, Outcome};
use crate::pack::{Pack, publish};
use crate::report::Report;
use crate::scratch::Scratch;
use crate::stats::Latency;
use crate::{Error, Result, units};

const BLOCK_BYTES: u64 = 4096;
/// Tiles are of 4, 8, 16, 32 or 64 KiB.
const TILE_DOUBLINGS_MAX: u32 = 4;
pub(super) const OPEN: &str = "open";
pub(super) const COLD: &str = "cold";
const WARM: &str = "warm";

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u32).range(1..))]
    pub textures: u32,
    #[arg(long, default_value = "4MB", value_parser = units::bytes)]
    pub texture_size: u64,
    /// By each reader, one after another
    #[arg(long, default_value_t = 2000)]
    pub reads: u32,
}

#[derive(Serialize)]
struct Figures {
    cold: Latency,
    warm: Latency,
    /// To set against the traffic on the readers' links.
    asked_bytes: u64,
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    if options.texture_size < BLOCK_BYTES << TILE_DOUBLINGS_MAX {
        return Err(Error::Usage("--texture-size must be at least 64KiB".into()));
    }
    let scratch = Scratch::create(mounts, 0)?;
    let bytes = options.texture_size.saturating_mul(options.textures.into());
    let pack = Arc::new(Pack::fresh("textures".into(), bytes, options.textures));
    publish(std::slice::from_ref(&pack), &[scratch.dir(0)])?;
    eprintln!("sampling {} textures", options.textures);
    let mut crew = Crew::default();
    for mount in 1..mounts.len() {
        let (pack, reads) = (pack.clone(), options.reads);
        crew.spawn(scratch.dir(mount), move |client| {
            _ = client.task("sample", || sample(client, &pack, reads))
        });
    }
    let outcomes = crew.finish(|_| false);
    let waits = |what| Outcome::waits(&outcomes, what);
    let asked_bytes = outcomes.iter().flat_map(|outcome| &outcome.log.read_by_second).sum();
    let failures: Vec<_> = outcomes.iter().flat_map(|outcome| outcome.failures()).collect();
    Ok(Report::new("tiles", &Figures { cold: waits(COLD), warm: waits(WARM), asked_bytes }, &failures))
}

pub(super) fn sample(client: &Client, pack: &Pack, reads: u32) -> Result<()> {
    let mut textures = Vec::new();
    for (name, content) in pack.files() {
        let path = client.dir.join(name);
        let open = || {
            client
                .call("open", &path, || File::open(&path))
                .map(|file| textures.push((file, path.clone(), *content)))
        };
        if !client.task(OPEN, open) {
            return Err(Error::Failed("a texture did not open".into()));
        }
    }
    let mut asked = BTreeSet::new();
    for _ in 0..reads {
        // Texture n is drawn with odds of about 1/n.
        let texture =
            ((textures.len() as f64 + 1.0).powf(fastrand::f64()) as usize - 1).min(textures.len() - 1);
        let (file, path, content) = &textures[texture];
        let blocks = 1 << fastrand::u32(0..=TILE_DOUBLINGS_MAX);
        let first = fastrand::u64(0..=content.size / BLOCK_BYTES - blocks);
        let new_blocks = (first..first + blocks).filter(|&block| asked.insert((texture, block))).count();
        let (offset, mut tile) = (first * BLOCK_BYTES, vec![0; (blocks * BLOCK_BYTES) as usize]);
        client.task(if new_blocks as u64 == blocks { COLD } else { WARM }, || {
            client.call("read", path, || file.read_exact_at(&mut tile, offset))?;
            let wrong = content.first_difference(offset, &tile);
            wrong.map_or(Ok(()), |offset| Err(Error::WrongData { path: path.clone(), offset }))
        });
        client.count_read(tile.len() as u64);
    }
    Ok(())
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "     {}\ncold {}\nwarm {}", Latency::HEADING, self.cold, self.warm)?;
        writeln!(f, "readers asked for {} MB", units::megabytes(self.asked_bytes))
    }
}
