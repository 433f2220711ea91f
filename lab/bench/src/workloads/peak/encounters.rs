//! The saves that meet the dead machine. They are too few to show in a p99, so they are arranged, and reported apart.
//!
//! Each surviving artist has one small scene for each [`Role`], and saves it every few seconds until the fault. The
//! victim plays those roles meanwhile. As soon as it has been struck, each scene is saved once more, and that is timed.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, thread};

use super::browser;
use crate::client::Client;
use crate::crew::Crew;
use crate::data::Content;
use crate::saving::Saving;
use crate::scratch::Scratch;
use crate::{Error, Result};

/// Small, so that these saves take nothing from the peak's own.
const SCENE_BYTES: u64 = 64_000;
const SAVE_GAP: Duration = Duration::from_secs(3);
/// In larkfs, a directory that is made after such a pause is managed by its maker.
const MKDIR_GAP: Duration = Duration::from_millis(2100);
const WAY: Saving = Saving::MIX[0];

/// What the victim had to do with a scene.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Stranger,
    /// A file browser of its was showing the scene's directory.
    Lister,
    /// It read each version.
    Reader,
    /// It made the directory, so that in larkfs it both manages that and has used it.
    Manager,
}

impl Role {
    pub const ALL: [Role; 4] = [Role::Stranger, Role::Lister, Role::Reader, Role::Manager];

    /// It is also the task under which the save after the fault is timed.
    pub fn name(self) -> &'static str {
        match self {
            Role::Stranger => "stranger",
            Role::Lister => "lister",
            Role::Reader => "reader",
            Role::Manager => "manager",
        }
    }

    fn directory(self, artist: usize) -> String {
        if self == Role::Manager { self.name().into() } else { format!("{}-{artist}", self.name()) }
    }

    fn scene(self, artist: usize) -> String {
        format!("{}/scene-{artist}", self.directory(artist))
    }
}

pub(super) struct Encounters {
    victim: PathBuf,
    /// With the version that is saved after the fault.
    scenes: Vec<(usize, Role, Content)>,
}

impl Encounters {
    /// Starts making the directories.
    pub fn prepare(crew: &mut Crew, scratch: &Scratch, victim: usize, artists: &[usize]) -> Encounters {
        let mut make = |maker: usize, roles: &'static [Role]| {
            crew.spawn(scratch.dir(maker), move |client| {
                for (turn, role) in roles.iter().enumerate() {
                    thread::sleep(if turn == 0 { Duration::ZERO } else { MKDIR_GAP });
                    client.task("mkdir", || client.make_dir(&role.directory(maker)));
                }
            })
        };
        make(victim, &[Role::Manager]);
        artists.iter().for_each(|&artist| make(artist, &[Role::Stranger, Role::Lister, Role::Reader]));
        let scenes = |&artist| Role::ALL.map(|role| (artist, role, Content::fresh(SCENE_BYTES)));
        Encounters { victim: scratch.dir(victim), scenes: artists.iter().flat_map(scenes).collect() }
    }

    pub fn start(&self, crew: &mut Crew, scratch: &Scratch, fault_at: Duration, struck: &Arc<OnceLock<()>>) {
        for &(artist, role, last) in &self.scenes {
            let is_struck = struck.clone();
            crew.spawn(scratch.dir(artist), move |client| {
                let save = |task, content: Content| {
                    let mut bytes = Vec::new();
                    content.fill(&mut bytes);
                    client.task(task, || WAY.save(client, &role.scene(artist), &bytes));
                };
                // The victim has time to see the last version before the fault.
                thread::sleep(browser::REFRESH_GAP.mul_f64(fastrand::f64()));
                for turn in 0..fault_at.div_duration_f64(SAVE_GAP) as u32 {
                    thread::sleep(if turn == 0 { Duration::ZERO } else { SAVE_GAP });
                    save("publish", Content::fresh(SCENE_BYTES));
                }
                is_struck.wait();
                save(role.name(), last);
            });
            let is_struck = struck.clone();
            crew.spawn(self.victim.clone(), move |client| {
                while is_struck.get().is_none() {
                    match role {
                        Role::Lister => {
                            client.task("look", || browser::show(client, &role.directory(artist)))
                        }
                        Role::Reader => client.task("look", || read_any_version(client, &role.scene(artist))),
                        Role::Stranger | Role::Manager => return,
                    };
                    thread::sleep(browser::REFRESH_GAP);
                }
            });
        }
    }

    /// Starts reading the last versions through another mount.
    pub fn read_back(&self, checker: PathBuf) -> Crew {
        let (mut crew, scenes) = (Crew::default(), self.scenes.clone());
        crew.spawn(checker, move |client| {
            for (artist, role, last) in scenes {
                client.task("check", || client.load(&role.scene(artist), last));
            }
        });
        crew
    }
}

fn read_any_version(client: &Client, name: &str) -> Result<()> {
    let path = client.dir.join(name);
    if !client.call("stat", &path, || path.try_exists())? {
        return Ok(());
    }
    let bytes = client.call("read", &path, || fs::read(&path))?;
    let mut expected = Vec::new();
    Content::beginning_with(bytes.first_chunk().copied().unwrap_or_default(), SCENE_BYTES)
        .fill(&mut expected);
    if bytes == expected { Ok(()) } else { Err(Error::WrongData { path, offset: 0 }) }
}
