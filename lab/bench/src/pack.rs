//! Texture packs: directories of files that are published once and loaded whole, in order.

use std::path::PathBuf;

use crate::Result;
use crate::client::Client;
use crate::crew::{Crew, alone};
use crate::data::Content;

#[derive(Clone)]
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

    pub fn load(&self, client: &Client) -> Result<()> {
        self.files.iter().try_for_each(|(name, content)| client.load(name, *content))
    }
}

/// Writes the packs, dealing their files out to the publishers. To those mounts they are not new.
pub fn publish(packs: &[Pack], publishers: &[PathBuf]) -> Result<()> {
    let names: Vec<_> = packs.iter().map(|pack| pack.name.clone()).collect();
    alone(publishers[0].clone(), move |client| names.iter().try_for_each(|name| client.make_dir(name)))?;
    let mut crew = Crew::default();
    for (turn, dir) in publishers.iter().enumerate() {
        let files = packs.iter().flat_map(|pack| &pack.files);
        let share: Vec<_> = files.skip(turn).step_by(publishers.len()).cloned().collect();
        crew.spawn(dir.clone(), move |client| {
            let mut bytes = Vec::new();
            share.iter().all(|(name, content)| {
                content.fill(&mut bytes);
                client.task("publish", || client.save(name, &bytes))
            });
        });
    }
    crew.succeed().map(drop)
}
