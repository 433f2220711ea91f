//! What a render does first. It opens a scene's tiny layers in no order, each behind search paths that miss. It then opens
//! the scene's textures, and reads tiles of them.
//!
//! The first mount publishes the scenes. All the others open each of them at once, and have seen none of it before.
//! Last, the second mount lists a directory of frames, before and after the first has added one.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, fs, io};

use serde::Serialize;

use super::tiles::{self, COLD, OPEN};
use super::tree::{Layers, build, count_during, expect_absent, plant, search_with};
use crate::client::Client;
use crate::crew::{Crew, Outcome, alone};
use crate::data::Content;
use crate::pack::{Pack, publish};
use crate::report::Report;
use crate::scratch::Scratch;
use crate::stats::Latency;
use crate::{Error, Result};

const LAYERS: &str = "layers";
const MISS: &str = "miss";
const TEXTURE_BYTES: u64 = 1_000_000;
const TILES_PER_TEXTURE: u32 = 4;
const FRAME_BYTES: u64 = 100;
/// A file system may keep a name only once it has been asked for again.
const WARMING_LISTINGS: usize = 2;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 3)]
    pub scenes: usize,
    /// In each scene
    #[arg(long, default_value_t = 1000)]
    pub layers: usize,
    #[arg(long, default_value = "20")]
    pub layers_per_dir: NonZeroUsize,
    /// In each scene
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u32).range(1..))]
    pub textures: u32,
    /// In the directory that is listed
    #[arg(long, default_value_t = 2000)]
    pub frames: usize,
    /// A shell command that prints a running count, such as of questions asked, for the mount in $1.
    /// Its rise on the second mount is reported for each scene, and then for each listing
    #[arg(long, value_name = "COMMAND")]
    pub counter: Option<String>,
}

#[derive(Serialize)]
struct Figures {
    /// All the layers of one scene, with their misses.
    layers: Latency,
    miss: Latency,
    texture_open: Latency,
    cold_tile: Latency,
    cold_listing_s: f64,
    warm_listing_s: f64,
    listing_after_a_frame_s: f64,
    counted: Vec<u64>,
}

#[derive(Clone)]
struct Scene {
    prefix: String,
    layers: Arc<Layers>,
    textures: Arc<Pack>,
}

pub fn run(options: &Options, mounts: &[PathBuf]) -> Result<Report> {
    let scratch = Scratch::create(mounts, 0)?;
    // The renders share one table of descriptors. If that had to grow, all their opens would wait some 20 ms for Linux.
    drop(Vec::from_iter((0..mounts.len() * options.textures as usize).map(|_| fs::File::open("/dev/null"))));
    let scenes = (0..options.scenes).map(|number| Scene::publish(&scratch, options, number));
    let (mut outcomes, mut counted, counter) = (Vec::new(), Vec::new(), options.counter.as_deref());
    for scene in scenes.collect::<Result<Vec<_>>>()? {
        eprintln!("opening {}", scene.prefix);
        outcomes.extend(count_during(counter, &mounts[1], &mut counted, || {
            let mut renders = Crew::default();
            for mount in 1..mounts.len() {
                let scene = scene.clone();
                renders.spawn(scratch.dir(mount), move |client| scene.open(client));
            }
            Ok(renders.finish(|_| false))
        })?);
    }

    let add_frames = |numbers: std::ops::Range<usize>| {
        let frame = |number| (format!("frames/beauty.{number:05}.exr"), Content::fresh(FRAME_BYTES));
        build(&scratch, &Arc::new(numbers.map(frame).collect()))
    };
    let mut list = |frames| {
        eprintln!("listing {frames} frames");
        count_during(counter, &mounts[1], &mut counted, || {
            alone(scratch.dir(1), move |client| list_frames(client, frames))
        })
    };
    scratch.make_dir(0, "frames".into())?;
    add_frames(0..options.frames)?;
    let cold_listing_s = list(options.frames)?;
    (0..WARMING_LISTINGS).try_for_each(|_| list(options.frames).map(drop))?;
    let warm_listing_s = list(options.frames)?;
    add_frames(options.frames..options.frames + 1)?;
    let listing_after_a_frame_s = list(options.frames + 1)?;

    let [layers, miss, texture_open, cold_tile] =
        [LAYERS, MISS, OPEN, COLD].map(|it| Outcome::waits(&outcomes, it));
    let figures = Figures {
        layers,
        miss,
        texture_open,
        cold_tile,
        cold_listing_s,
        warm_listing_s,
        listing_after_a_frame_s,
        counted,
    };
    Ok(Report::new("scene", &figures, &Vec::from_iter(outcomes.iter().flat_map(Outcome::failures))))
}

impl Scene {
    fn publish(scratch: &Scratch, options: &Options, number: usize) -> Result<Scene> {
        let prefix = scratch.make_dir(0, format!("scene{number}"))? + "/";
        let layers = plant(scratch, &prefix, options.layers, options.layers_per_dir)?;
        let bytes = TEXTURE_BYTES * u64::from(options.textures);
        let textures = Arc::new(Pack::fresh(format!("{prefix}textures"), bytes, options.textures));
        publish(std::slice::from_ref(&textures), &[scratch.dir(0)])?;
        Ok(Scene { prefix, layers, textures })
    }

    fn open(&self, client: &Client) {
        client.task(LAYERS, || {
            search_with(client, &self.prefix, &self.layers, |path| {
                // A failure is in the client's log.
                client.task(MISS, || expect_absent(client, path));
                Ok(())
            })
        });
        let tiles = TILES_PER_TEXTURE * self.textures.files().len() as u32;
        client.task("sample", || tiles::sample(client, &self.textures, tiles));
    }
}

/// As `ls -l` does.
fn list_frames(client: &Client, frames: usize) -> Result<()> {
    let path = client.dir.join("frames");
    let entries = client.call("readdir", &path, || fs::read_dir(&path)?.collect::<io::Result<Vec<_>>>())?;
    for path in entries.iter().map(fs::DirEntry::path) {
        if client.call("stat", &path, || path.symlink_metadata())?.len() != FRAME_BYTES {
            return Err(Error::WrongData { path, offset: 0 });
        }
    }
    match entries.len() == frames {
        true => Ok(()),
        false => Err(Error::Failed(format!("found {} of {frames} frames", entries.len()))),
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "                {}", Latency::HEADING)?;
        writeln!(f, "a scene's layers{}\na missing name  {}", self.layers, self.miss)?;
        writeln!(f, "a texture's open{}\na cold tile     {}", self.texture_open, self.cold_tile)?;
        writeln!(
            f,
            "listing: {:.3} s cold, {:.3} warm, and {:.3} after one new frame",
            self.cold_listing_s, self.warm_listing_s, self.listing_after_a_frame_s
        )?;
        if self.counted.is_empty() { Ok(()) } else { writeln!(f, "counted: {:?}", self.counted) }
    }
}
