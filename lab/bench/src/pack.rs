//! Texture packs: directories of files that are published once and loaded whole.

use std::fs::File;
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, fadvise};
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::client::Client;
use crate::crew::{Crew, alone};
use crate::data::Content;
use crate::reading::Reading;

#[derive(Clone, Serialize, Deserialize)]
pub struct Pack {
    name: String,
    files: Vec<(String, Content)>,
}

impl Pack {
    pub fn fresh(name: String, size: u64, files: u32) -> Pack {
        let files = u64::from(files);
        let file = |index| {
            let share = size / files + u64::from(index < size % files);
            (format!("{name}/texture-{index}"), Content::fresh(share))
        };
        Pack { files: (0..files).map(file).collect(), name }
    }

    /// The largest file is about eight times the smallest.
    pub fn fresh_and_uneven(name: String, size: u64, files: u32) -> Pack {
        let weights: Vec<f64> = (0..files).map(|_| 8f64.powf(fastrand::f64())).collect();
        let (mut bytes_left, mut weight_left) = (size, weights.iter().sum::<f64>());
        let mut pack = Pack::fresh(name, size, files);
        for ((_, content), weight) in pack.files.iter_mut().zip(weights) {
            content.size = bytes_left.min((bytes_left as f64 * weight / weight_left).round() as u64);
            (bytes_left, weight_left) = (bytes_left - content.size, weight_left - weight);
        }
        pack
    }

    pub fn files(&self) -> &[(String, Content)] {
        &self.files
    }

    pub fn load(&self, client: &Client) -> Result<()> {
        self.load_by(client, &[Reading::LargeCalls])
    }

    /// Reads the files in each of the `ways` in turn.
    pub fn load_by(&self, client: &Client, ways: &[Reading]) -> Result<()> {
        let mut files = self.files.iter().zip(ways.iter().cycle());
        files.try_for_each(|((name, content), way)| way.load(client, name, *content))
    }

    /// Asks the kernel to drop the pages that it has of the pack.
    pub fn evict(&self, client: &Client) -> Result<()> {
        self.files.iter().map(|(name, _)| client.dir.join(name)).try_for_each(|path| {
            client.call("evict", &path, || Ok(fadvise(File::open(&path)?, 0, None, Advice::DontNeed)?))
        })
    }
}

/// Writes the packs, dealing their files out to the publishers. To those mounts they are not new.
pub fn publish(packs: &[Pack], publishers: &[PathBuf]) -> Result<()> {
    make_dirs(packs, &publishers[0])?;
    let mut crew = Crew::default();
    for (turn, dir) in publishers.iter().enumerate() {
        publish_share(&mut crew, packs, dir, turn, publishers.len());
    }
    crew.succeed().map(drop)
}

pub fn make_dirs(packs: &[Pack], dir: &Path) -> Result<()> {
    let names: Vec<_> = packs.iter().map(|pack| pack.name.clone()).collect();
    alone(dir.into(), move |client| names.iter().try_for_each(|name| client.make_dir(name))).map(drop)
}

/// Starts writing one publisher's files, of those that are dealt out to `publishers`.
pub fn publish_share(crew: &mut Crew, packs: &[Pack], dir: &Path, turn: usize, publishers: usize) {
    let share: Vec<_> =
        packs.iter().flat_map(|pack| &pack.files).skip(turn).step_by(publishers).cloned().collect();
    crew.spawn(dir.into(), move |client| {
        let mut bytes = Vec::new();
        share.iter().all(|(name, content)| {
            content.fill(&mut bytes);
            client.task("publish", || client.save(name, &bytes))
        });
    });
}
