//! A render node, which loads one pack after another, and between them a scene that an artist has just saved.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread;

use super::artist::Habits;
use super::scenes::scene_name;
use super::{LOAD, LOAD_SCENE, RELOAD, REST_AFTER_FAILURE, Shape};
use crate::Result;
use crate::client::{Client, close};
use crate::data::Content;
use crate::pack::Pack;
use crate::reading::Reading;

/// Works until time is up. In the plain peak it loads nothing but packs, and stops when none is new to it.
pub(super) fn work(client: &Client, packs: &[Pack], shape: &Shape, habits: Habits) {
    let ways = if shape.plain { &[Reading::LargeCalls][..] } else { &Reading::MIX };
    let order = popular_order(packs.len());
    let turns = order.iter().cycle().take(if shape.plain { packs.len() } else { usize::MAX }).enumerate();
    let mut scenes_seen = BTreeSet::new();
    for (turn, &pack) in turns.take_while(|_| client.now_s() < shape.seconds.into()) {
        let pack = &packs[pack];
        let mut is_well = if turn < packs.len() {
            client.task(LOAD, || pack.load_by(client, ways))
        } else {
            // Going round again keeps the load on the artists, as far as the node's own cache allows.
            client.begin_rereading();
            client.task(RELOAD, || pack.evict(client).and_then(|()| pack.load_by(client, ways)))
        };
        if !shape.plain && client.now_s() < shape.seconds.into() {
            is_well &= client.task(LOAD_SCENE, || load_newest_scene(client, shape, habits, &mut scenes_seen));
        }
        if !is_well {
            thread::sleep(REST_AFTER_FAILURE);
        }
    }
}

/// Pack 0 first; then the rest, each once, drawn with odds of 1/n for pack n.
fn popular_order(packs: usize) -> Vec<usize> {
    let mut draws: Vec<_> =
        (1..packs).map(|pack| (-(1.0 - fastrand::f64()).ln() * pack as f64, pack)).collect();
    draws.sort_by(|a, b| a.0.total_cmp(&b.0));
    [0].into_iter().chain(draws.into_iter().map(|(_, pack)| pack)).collect()
}

/// Maps the newest scene of one artist, unless this node has `seen` that version. Only scenes that are renamed into
/// place are candidates, because the others are rightly incomplete while they are being saved.
fn load_newest_scene(
    client: &Client,
    shape: &Shape,
    habits: Habits,
    seen: &mut BTreeSet<Content>,
) -> Result<()> {
    let writer = fastrand::usize(shape.writers.clone());
    let mut candidates = Vec::new();
    for (scene, _) in habits.ways(shape.plain).iter().enumerate().filter(|(_, way)| way.renames) {
        let path = client.dir.join(scene_name(writer, scene));
        candidates.push((client.call("stat", &path, || fs::metadata(&path)?.modified())?, path));
    }
    let Some((_, path)) = candidates.into_iter().max() else { return Ok(()) };
    let file = client.call("open", &path, || File::open(&path))?;
    let mut first = [0; 8];
    client.call("read", &path, || file.read_at(&mut first, 0))?;
    let content = Content::beginning_with(first, shape.save_bytes);
    if seen.insert(content) {
        Reading::Mapping.read(client, &path, &file, content)?;
    }
    client.call("close", &path, || close(file))
}
