//! Frame caches and scene saves, written and deleted at a steady fill. Each file is read back through
//! another mount before it is deleted.

use std::fs;
use std::path::PathBuf;

use super::{Steady, Tenant, run_steady, timed_save};
use crate::client::Client;
use crate::data::Content;
use crate::report::Report;
use crate::{Result, units};

const FRAMES_PER_SCENE: u32 = 6;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub steady: Steady,
    /// Scenes are between half and one and a half times this, and frames an eighth of that
    #[arg(long, default_value = "16MB", value_parser = units::bytes)]
    pub scene_size: u64,
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    run_steady("churn", &options.steady, mounts, |quota_bytes| Artist {
        quota_bytes,
        scene_bytes: options.scene_size,
        files: Vec::new(),
        count: 0,
        buffer: Vec::new(),
    })
}

struct Artist {
    quota_bytes: u64,
    scene_bytes: u64,
    files: Vec<(String, Content)>,
    count: u32,
    buffer: Vec<u8>,
}

impl Artist {
    fn live_bytes(&self) -> u64 {
        self.files.iter().map(|(_, content)| content.size).sum()
    }

    /// Leaves the next file's bytes in the buffer.
    fn compose(&mut self) -> (String, Content) {
        self.count += 1;
        let is_scene = self.count.is_multiple_of(FRAMES_PER_SCENE + 1);
        let typical = if is_scene { self.scene_bytes } else { self.scene_bytes / 8 };
        let content = Content::fresh(fastrand::u64(typical / 2..=typical * 3 / 2).max(1));
        content.fill(&mut self.buffer);
        (format!("{}-{}", if is_scene { "scene" } else { "frame" }, self.count), content)
    }
}

impl Tenant for Artist {
    fn move_in(&mut self, client: &Client) -> Result<()> {
        while self.live_bytes() < self.quota_bytes {
            let (name, content) = self.compose();
            client.save(&name, &self.buffer)?;
            self.files.push((name, content));
        }
        Ok(())
    }

    fn step(&mut self, client: &Client, witness: &Client) -> Result<u64> {
        while self.live_bytes() > self.quota_bytes {
            let (name, content) = self.files.swap_remove(fastrand::usize(..self.files.len()));
            witness.load(&name, content)?;
            let path = client.dir.join(name);
            client.call("unlink", &path, || fs::remove_file(&path))?;
        }
        let (name, content) = self.compose();
        timed_save(client, || client.save(&name, &self.buffer))?;
        self.files.push((name, content));
        Ok(content.size)
    }

    fn check(&self, witness: &Client) -> Result<()> {
        self.files.iter().try_for_each(|(name, content)| witness.load(name, *content))
    }
}
