//! Texture packs: directories of files that are published once and loaded whole, in order.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::Result;
use crate::client::Client;
use crate::crew::{Crew, alone};
use crate::data::Content;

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

    pub fn files(&self) -> &[(String, Content)] {
        &self.files
    }

    pub fn load(&self, client: &Client) -> Result<()> {
        self.files.iter().try_for_each(|(name, content)| client.load(name, *content))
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
