//! An artist, who saves a few scenes in turn, each in a way of its own.

use std::thread;
use std::time::Duration;

use super::scenes::{SCENES_PER_WRITER, Scenes, scene_name};
use super::{REST_AFTER_FAILURE, Shape, crowds};
use crate::client::{CALL_BYTES, Client};
use crate::data::Content;
use crate::saving::Saving;
use crate::{Result, units};

/// Options that change when and how artists save.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Habits {
    // These switches gain nothing themselves: each measures one way of saving. They are off because the
    // default is the mix of real programs (journal/realistic-peak.md). Turn one on to look for a cliff, as
    // journal/saves.md did: small sections in place had a p99 of 548 and 457 ms, against 165 and 167.
    /// Writers rest for a random time of up to so many seconds after each save
    #[arg(long, value_parser = units::seconds)]
    pub rest: Option<Duration>,
    /// All writers begin their saves at the same instants, so many seconds apart
    #[arg(long, value_parser = units::positive, conflicts_with = "rest")]
    pub in_step: Option<f64>,
    /// The size of each write call [default: a mix, or 1MiB if any other way of saving is asked for]
    #[arg(long, value_parser = units::bytes)]
    pub write_size: Option<u64>,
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

impl Habits {
    /// How each of a writer's scenes is saved. Any option that describes a way of saving replaces the whole mix.
    pub fn ways(self, plain: bool) -> [Saving; SCENES_PER_WRITER] {
        if !(plain
            || self.write_size.is_some()
            || self.section_size.is_some()
            || self.in_place
            || self.no_fsync)
        {
            return Saving::MIX;
        }
        let call_bytes = self.write_size.map_or(CALL_BYTES, |size| size as usize);
        std::array::from_fn(|scene| Saving {
            call_bytes: (call_bytes, call_bytes),
            section_bytes: self.section_size.map(|size| size as usize),
            renames: scene % 2 == 1,
            truncates: !self.in_place,
            syncs: !self.no_fsync,
            ..Saving::PLAIN
        })
    }

    pub(super) fn work(self, client: &Client, writer: usize, scenes: &Scenes, shape: &Shape) {
        let mut bytes = Vec::new();
        let note = |scene, content| {
            if let Err(error) = scenes.note(scene, content) {
                client.task("note", || Err(error));
            }
        };
        let turns = self.ways(shape.plain).into_iter().enumerate().cycle();
        // In the mix, writers do not all begin with the same way.
        let turns = turns.skip(if shape.plain { 0 } else { writer % SCENES_PER_WRITER });
        for (scene, way) in turns.take_while(|_| client.now_s() < shape.seconds.into()) {
            let content = Content::fresh(shape.save_bytes);
            content.fill(&mut bytes);
            note(scene, None);
            if let Some(step_s) = self.in_step {
                thread::sleep(Duration::from_secs_f64(step_s - client.now_s() % step_s));
            }
            let task = crowds::busy_task(writer, scene, shape).unwrap_or(way.task);
            if client.task(task, || way.save(client, &scene_name(writer, scene), &bytes)) {
                note(scene, Some(content));
                thread::sleep(self.rest.unwrap_or_default().mul_f64(fastrand::f64()));
            } else {
                thread::sleep(REST_AFTER_FAILURE);
            }
        }
    }
}

/// Saves a first version of each scene, so that renders find one from the start.
pub fn save_first_versions(client: &Client, writer: usize, size: u64) -> Result<()> {
    let mut bytes = Vec::new();
    (0..SCENES_PER_WRITER).try_for_each(|scene| {
        Content::fresh(size).fill(&mut bytes);
        client.save(&scene_name(writer, scene), &bytes)
    })
}
