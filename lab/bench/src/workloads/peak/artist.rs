//! An artist, who saves a few scenes in turn: the even ones over the old file, the odd ones by rename.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use super::{REST_AFTER_FAILURE, SAVE};
use crate::client::{Client, close};
use crate::data::Content;
use crate::{Result, units};

/// Even, so that each scene is always saved in the same one of the two ways.
pub const SCENES_PER_WRITER: usize = 4;
const HEADER_BYTES: usize = 16;

/// What each of a writer's scenes holds; nothing while a save of it is unconfirmed.
pub type Scenes = Arc<Mutex<[Option<Content>; SCENES_PER_WRITER]>>;

/// Programs do not all save alike.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Habits {
    /// Writers rest for a random time of up to so many seconds after each save
    #[arg(long, value_parser = units::seconds)]
    pub rest: Option<Duration>,
    /// All writers begin their saves at the same instants, so many seconds apart
    #[arg(long, value_parser = units::positive, conflicts_with = "rest")]
    pub in_step: Option<f64>,
    /// The size of each write call
    #[arg(long, default_value = "1MiB", value_parser = units::bytes)]
    pub write_size: u64,
    /// A scene is made of sections of this size. Each has a header, which is filled in after its body
    #[arg(long, value_parser = units::bytes)]
    pub section_size: Option<u64>,
    /// Write over the old bytes without truncating the file first
    #[arg(long)]
    pub in_place: bool,
    /// Close without an fsync
    #[arg(long)]
    pub no_fsync: bool,
}

pub fn scene_name(writer: usize, scene: usize) -> String {
    format!("artist-{writer}/scene-{scene}")
}

impl Habits {
    pub fn work(self, client: &Client, writer: usize, scenes: &Scenes, size: u64, end_s: f64) {
        let mut bytes = Vec::new();
        let note = |scene, content| scenes.lock().unwrap_or_else(PoisonError::into_inner)[scene] = content;
        for scene in (0..SCENES_PER_WRITER).cycle().take_while(|_| client.now_s() < end_s) {
            let (name, content) = (scene_name(writer, scene), Content::fresh(size));
            let draft = format!("{name}.tmp");
            content.fill(&mut bytes);
            note(scene, None);
            if let Some(step_s) = self.in_step {
                thread::sleep(Duration::from_secs_f64(step_s - client.now_s() % step_s));
            }
            let saved = client.task(SAVE, || match scene % 2 {
                0 => self.save(client, &name, &bytes),
                _ => self.save(client, &draft, &bytes).and_then(|()| client.rename(&draft, &name)),
            });
            if saved {
                note(scene, Some(content));
                thread::sleep(self.rest.unwrap_or_default().mul_f64(fastrand::f64()));
            } else {
                thread::sleep(REST_AFTER_FAILURE);
            }
        }
    }

    fn save(self, client: &Client, name: &str, bytes: &[u8]) -> Result<()> {
        let path = client.dir.join(name);
        let create = || File::options().write(true).create(true).truncate(!self.in_place).open(&path);
        let file = client.call("create", &path, create)?;
        let write = |bytes: &[u8], at: u64| {
            let mut pieces =
                bytes.chunks(self.write_size as usize).zip((at..).step_by(self.write_size as usize));
            pieces.try_for_each(|(piece, at)| client.call("write", &path, || file.write_all_at(piece, at)))
        };
        match self.section_size.map(|size| size as usize) {
            None => write(bytes, 0)?,
            Some(size) => {
                for (section, at) in bytes.chunks(size).zip((0..).step_by(size)) {
                    let (header, body) = section.split_at(HEADER_BYTES.min(section.len()));
                    write(&[0; HEADER_BYTES][..header.len()], at)?;
                    write(body, at + header.len() as u64)?;
                    write(header, at)?;
                }
            }
        }
        if !self.no_fsync {
            client.call("fsync", &path, || file.sync_all())?;
        }
        client.call("close", &path, || close(file))
    }
}
