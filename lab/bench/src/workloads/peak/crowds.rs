//! Many machines at one scene or one directory. A few of each are far busier than the rest.
//!
//! Beside its packs, each render keeps reading artists' scenes, half of which are saved in place, and publishes a frame
//! after each. Each artist keeps a directory of frames in view.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use super::scenes::scene_name;
use super::{Shape, browser};
use crate::client::{Client, close};
use crate::crew::{Crew, alone};
use crate::data::Content;
use crate::reading::Reading;
use crate::saving::Saving;
use crate::{Error, Result};

const LOAD_RENAMED: &str = "load, renamed";
const LOAD_IN_PLACE: &str = "load, saved in place";
const PUBLISH_FRAME: &str = "publish a frame";
const DELETE_FRAME: &str = "delete a frame";
const SHOW_FRAMES: &str = "show the frames";
pub(super) const TASKS: [&str; 5] = [LOAD_RENAMED, LOAD_IN_PLACE, PUBLISH_FRAME, DELETE_FRAME, SHOW_FRAMES];

/// The two scenes of [`Saving::MIX`] that crowds read. With no readers their saves take about the same time.
const RENAMED: usize = 2;
const IN_PLACE: usize = 3;
/// One artist in so many has its saves of those timed apart, as busy.
const ARTISTS_PER_BUSY_ONE: usize = 50;
const SHOTS: usize = 8;
const FRAME_BYTES: u64 = 256 << 10;
const FRAMES_KEPT: usize = 6;
/// A render rests between two scenes for as long as one would take at this rate, on average.
const SCENE_BYTES_PER_S: f64 = 10e6;
const REFRESH_GAP: Duration = Duration::from_secs(5);

pub(super) fn prepare(dir: &Path) -> Result<()> {
    alone(dir.into(), |client| (0..SHOTS).try_for_each(|shot| client.make_dir(&shot_name(shot)))).map(drop)
}

/// Starts this mount's share of the work, if it has any.
pub(super) fn start(crew: &mut Crew, dir: PathBuf, mount: usize, shape: &Shape) {
    let shape = shape.clone();
    if shape.readers.contains(&mount) {
        crew.spawn(dir, move |client| render(client, mount, &shape));
    } else if shape.writers.contains(&mount) {
        crew.spawn(dir, move |client| {
            browser::keep_showing(client, &shape, SHOW_FRAMES, REFRESH_GAP, || shot_name(skewed(SHOTS)));
        });
    }
}

/// The name under which a save is timed, if crowds make its scene busy.
pub(super) fn busy_task(writer: usize, scene: usize, shape: &Shape) -> Option<&'static str> {
    let rank = writer - shape.writers.start;
    let is_busy = shape.crowds && rank < shape.writers.len().div_ceil(ARTISTS_PER_BUSY_ONE);
    match scene {
        RENAMED if is_busy => Some("save, busy, by rename"),
        IN_PLACE if is_busy => Some("save, busy, in place"),
        _ => None,
    }
}

fn render(client: &Client, mount: usize, shape: &Shape) {
    let (mut frames, mut bytes) = (VecDeque::new(), Vec::new());
    for number in 0.. {
        thread::sleep(Duration::from_secs_f64(
            2.0 * fastrand::f64() * shape.save_bytes as f64 / SCENE_BYTES_PER_S,
        ));
        if client.now_s() >= shape.seconds.into() {
            break;
        }
        let writer = shape.writers.start + skewed(shape.writers.len());
        let (task, scene) =
            if fastrand::bool() { (LOAD_RENAMED, RENAMED) } else { (LOAD_IN_PLACE, IN_PLACE) };
        client.task(task, || {
            load_scene(client, &scene_name(writer, scene), shape.save_bytes, scene == IN_PLACE)
        });

        let name = format!("{}/{mount}.{number}", shot_name(skewed(SHOTS)));
        Content::fresh(FRAME_BYTES).fill(&mut bytes);
        if client.task(PUBLISH_FRAME, || Saving::MIX[0].save(client, &name, &bytes)) {
            frames.push_front(client.dir.join(name));
        }
        for old in frames.split_off(frames.len().min(FRAMES_KEPT)) {
            client.task(DELETE_FRAME, || client.call("unlink", &old, || fs::remove_file(&old)));
        }
    }
}

/// A scene that is saved in place gets its header last. So if it has one header before it is read and the same one
/// afterwards, every byte must be right. Otherwise a save is under way, and the render takes what there is.
fn load_scene(client: &Client, name: &str, size: u64, is_in_place: bool) -> Result<()> {
    let path = client.dir.join(name);
    let file = client.call("open", &path, || File::open(&path))?;
    let header = || {
        let mut first = [0; 8];
        client.call("read", &path, || file.read_at(&mut first, 0)).map(|_| first)
    };
    let before = header()?;
    match Reading::LargeCalls.read(client, &path, &file, Content::beginning_with(before, size)) {
        Err(Error::WrongData { .. }) if is_in_place && (before == [0; 8] || header()? != before) => {}
        outcome => outcome?,
    }
    client.call("close", &path, || close(file))
}

fn shot_name(shot: usize) -> String {
    format!("frames-{shot}")
}

/// A number below `count`. The odds of n fall about as 1/n.
fn skewed(count: usize) -> usize {
    (((count + 1) as f64).powf(fastrand::f64()) as usize).min(count) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_save_in_place_that_is_under_way_excuses_wrong_bytes() {
        let dir = tempfile::tempdir().unwrap();
        let (client, mut bytes) = (Client::new(dir.path().into(), std::time::Instant::now()), Vec::new());
        let loads = |bytes: &[u8], is_in_place| {
            fs::write(dir.path().join("scene"), bytes).unwrap();
            load_scene(&client, "scene", 5000, is_in_place).is_ok()
        };
        Content::fresh(5000).fill(&mut bytes);
        assert!(loads(&bytes, true) && loads(&bytes, false));
        assert!(!loads(&bytes[..4000], true));
        bytes[..16].fill(0);
        assert!(loads(&bytes[..4000], true));
        assert!(!loads(&bytes[..4000], false));
    }
}
