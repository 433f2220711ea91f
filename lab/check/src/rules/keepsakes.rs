//! A file that was closed is there, whole, until somebody removes it; and then it stays gone.

use std::collections::{BTreeMap, BTreeSet};

use super::{Promise, Report};
use crate::content::Mark;
use crate::{Call, Event, Fault, History, Reply};

#[derive(Default)]
struct Life<'a> {
    keep: Option<&'a Event>,
    discards: Vec<&'a Event>,
}

impl<'a> Life<'a> {
    fn saved_before(&self, look: &Event) -> Option<&'a Event> {
        self.keep.filter(|keep| keep.is_done() && keep.ended < look.began)
    }

    fn check_presence(&self, look: &Event, present: bool, report: &mut Report) {
        if present {
            let discard =
                self.discards.iter().find(|discard| discard.is_done() && discard.ended < look.began);
            if let Some(discard) = discard {
                report.blame(Promise::Namespace, "a removed file is back", &[look, discard]);
            } else if self.keep.is_none_or(|keep| keep.began > look.ended) {
                report.blame(Promise::Namespace, "nobody made one of these files", &[look]);
            }
        } else if let Some(keep) = self.saved_before(look) {
            let may_be_gone =
                |discard: &&Event| discard.began <= look.ended && discard.fault() != Some(&Fault::NotFound);
            if !self.discards.iter().any(may_be_gone) {
                report.blame(Promise::CloseSaves, "a saved file is missing", &[look, keep]);
            }
        }
    }
}

pub(super) fn check(history: &History, report: &mut Report) {
    let mut lives: BTreeMap<Mark, Life> = BTreeMap::new();
    for event in &history.events {
        match event.call {
            Call::Keep { mark } => lives.entry(mark).or_default().keep = Some(event),
            Call::Discard { mark } => lives.entry(mark).or_default().discards.push(event),
            _ => {}
        }
    }
    let unknown = Life::default();
    let life = |mark: &Mark| lives.get(mark).unwrap_or(&unknown);
    for look in &history.events {
        match (&look.call, &look.reply) {
            (Call::Inventory, Some(Reply::Records(marks))) => {
                report.count(Promise::Namespace);
                let listed: BTreeSet<&Mark> = marks.iter().collect();
                if listed.len() < marks.len() {
                    report.blame(Promise::Namespace, "a name is listed twice", &[look]);
                }
                listed.iter().for_each(|mark| life(mark).check_presence(look, true, report));
                let unlisted = lives.iter().filter(|(mark, _)| !listed.contains(mark));
                unlisted.for_each(|(_, life)| life.check_presence(look, false, report));
            }
            (Call::Fetch { mark } | Call::Discard { mark }, Some(Reply::Failed(Fault::NotFound))) => {
                life(mark).check_presence(look, false, report);
            }
            (Call::Discard { mark }, Some(Reply::Done)) => {
                let is_rival = |other: &&&Event| other.is_done() && other.began < look.began;
                if let Some(rival) = life(mark).discards.iter().find(is_rival) {
                    report.blame(Promise::Namespace, "one file was removed twice", &[rival, look]);
                }
            }
            (Call::Fetch { mark }, Some(reply @ (Reply::Holds(_) | Reply::Garbage(_)))) => {
                life(mark).check_presence(look, true, report);
                // Until it is closed, a file may hold any stage of its making.
                let Some(keep) = life(mark).saved_before(look) else { continue };
                report.count(Promise::CloseSaves);
                if *reply != Reply::Holds(*mark) {
                    report.blame(Promise::CloseSaves, "a saved file has other contents", &[look, keep]);
                }
            }
            _ => {}
        }
    }
}
