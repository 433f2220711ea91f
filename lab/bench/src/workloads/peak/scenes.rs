//! What each of a writer's scenes is known to hold, so that it can be read back after the run.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use crate::client::Client;
use crate::data::Content;
use crate::saving::Saving;
use crate::{Error, Result};

pub const SCENES_PER_WRITER: usize = Saving::MIX.len();

/// A scene has no known content while a save of it is unconfirmed.
pub type Contents = [Option<Content>; SCENES_PER_WRITER];

/// One writer's record of its confirmed saves.
#[derive(Clone, Default)]
pub struct Scenes {
    contents: Arc<Mutex<Contents>>,
    /// A file on a local disk that holds the same, for a writer whose machine may lose power.
    ledger: Option<PathBuf>,
}

impl Scenes {
    pub fn with_ledger(ledger: Option<PathBuf>) -> Scenes {
        Scenes { contents: Arc::default(), ledger }
    }

    pub fn contents(&self) -> Contents {
        *self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn note(&self, scene: usize, content: Option<Content>) -> Result<()> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)[scene] = content;
        let Some(path) = &self.ledger else { return Ok(()) };
        replace_durably(path, serde_json::json!(self.contents()).to_string().as_bytes())
            .map_err(|error| Error::Call { call: "write", path: path.clone(), error })
    }
}

pub fn read_ledger(path: &Path) -> Result<Contents> {
    let read = || Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().map_err(|error| Error::Call { call: "read", path: path.into(), error })
}

fn replace_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("tmp");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

pub fn directory_name(writer: usize) -> String {
    format!("artist-{writer}")
}

pub fn scene_name(writer: usize, scene: usize) -> String {
    format!("{}/scene-{scene}", directory_name(writer))
}

/// Reads each scene whose content is known, as a task of its own.
pub fn check(client: &Client, writer: usize, contents: Contents) {
    for (scene, content) in contents.into_iter().enumerate() {
        content.map(|content| client.task("check", || client.load(&scene_name(writer, scene), content)));
    }
}
