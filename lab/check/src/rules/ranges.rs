//! Locks on ranges, one byte at a time. Two that conflict are never surely held at once, and a
//! refusal needs a rival that may have been held.

use std::collections::BTreeMap;

use super::failures::LOCK_NEWS_TIME;
use super::{DOUBT_TIME, Promise, Report};
use crate::history::Session;
use crate::{Call, Event, Grip, History, Nanos, OutageKind, Reply};

/// One session's lock on one byte, until it next changes.
struct Tenure<'a> {
    session: Session,
    grip: Grip,
    asked: &'a Event,
    /// The last read to show that the lock had not been lost.
    confirmed: Option<&'a Event>,
    replaced: Option<&'a Event>,
}

impl Tenure<'_> {
    fn conflicts(&self, session: Session, grip: Grip) -> bool {
        self.session != session && (self.grip == Grip::Exclusive || grip == Grip::Exclusive)
    }

    /// The lock of a node that was harmed may linger, and faults elsewhere may delay its release.
    fn surely_gone(&self, history: &History) -> Nanos {
        let last = self.replaced.or(self.confirmed).unwrap_or(self.asked);
        let last = if last.reply.is_some() { last.ended } else { last.began };
        if self.replaced.is_some_and(Event::is_done) && !was_harmed(history, self.asked, last) {
            return last;
        }
        let delays = history.outages.iter().filter(|outage| outage.from <= last + DOUBT_TIME);
        delays.fold(last, |last, outage| last.max(outage.until)).saturating_add(DOUBT_TIME)
    }
}

/// Whether the caller's node may have lost a lease between the start of its call and `until`.
fn was_harmed(history: &History, call: &Event, until: Nanos) -> bool {
    let mut outages = history
        .outages
        .iter()
        .filter(|outage| outage.node == call.node && outage.kind != OutageKind::SickDisk);
    outages.any(|outage| outage.from <= until && call.began <= outage.until.saturating_add(LOCK_NEWS_TIME))
}

pub(super) fn check(history: &History, report: &mut Report) {
    let tenures = gather(history);
    tenures.iter().for_each(|(&byte, tenures)| check_exclusion(byte, tenures, report));
    let ends: BTreeMap<u64, Vec<Nanos>> = (tenures.iter())
        .map(|(&byte, tenures)| (byte, tenures.iter().map(|tenure| tenure.surely_gone(history)).collect()))
        .collect();
    for event in history.events.iter().filter(|event| event.reply == Some(Reply::Denied)) {
        let Call::Grip { session, ref bytes, grip, .. } = event.call else { continue };
        report.count(Promise::RangeLocks);
        let has_rival = tenures.range(bytes.clone()).any(|(byte, tenures)| {
            let begun = tenures.partition_point(|tenure| tenure.asked.began <= event.ended);
            let mut latest_first = tenures[..begun].iter().zip(&ends[byte]).rev();
            latest_first.any(|(tenure, &gone)| tenure.conflicts(session, grip) && gone >= event.began)
        });
        if !has_rival {
            report.blame(Promise::RangeLocks, "a lock was refused with none in its way", &[event]);
        }
    }
}

/// For each byte, in the order asked for.
fn gather(history: &History) -> BTreeMap<u64, Vec<Tenure<'_>>> {
    let mut tenures: BTreeMap<u64, Vec<Tenure>> = BTreeMap::new();
    let mut held: BTreeMap<(Session, u64), usize> = BTreeMap::new();
    for event in &history.events {
        match event.call {
            // It may have been granted, lost with the lease, and only then refused.
            Call::Grip { session, ref bytes, grip, .. } if event.reply == Some(Reply::Denied) => {
                for byte in bytes.clone().filter(|_| was_harmed(history, event, event.ended)) {
                    let tenure = Tenure { session, grip, asked: event, confirmed: None, replaced: None };
                    tenures.entry(byte).or_default().push(tenure);
                }
            }
            Call::Grip { session, ref bytes, grip, .. } => {
                for byte in bytes.clone() {
                    let list = tenures.entry(byte).or_default();
                    if let Some(index) = held.remove(&(session, byte)) {
                        list[index].replaced = Some(event);
                    }
                    if grip != Grip::Free {
                        held.insert((session, byte), list.len());
                        list.push(Tenure { session, grip, asked: event, confirmed: None, replaced: None });
                    }
                }
            }
            Call::Confirm { session } if event.is_done() => {
                for (&(_, byte), &index) in held.range((session, 0)..=(session, u64::MAX)) {
                    tenures.entry(byte).or_default()[index].confirmed = Some(event);
                }
            }
            _ => {}
        }
    }
    tenures
}

fn check_exclusion(byte: u64, tenures: &[Tenure], report: &mut Report) {
    let mut granted: Vec<&Tenure> = tenures.iter().filter(|tenure| tenure.asked.is_done()).collect();
    granted.sort_by_key(|tenure| tenure.asked.ended);
    let mut holders: Vec<(&Tenure, &Event)> = Vec::new();
    for tenure in granted {
        report.count(Promise::RangeLocks);
        holders.retain(|(_, confirmed)| confirmed.began > tenure.asked.ended);
        // A grant that was held up on its way to a paused caller may have been lost since.
        let Some(confirmed) = tenure.confirmed else { continue };
        if let Some((rival, proof)) = holders.iter().find(|(it, _)| it.conflicts(tenure.session, tenure.grip))
        {
            let what = format!("two locks on byte {byte} were held at once");
            report.blame(Promise::RangeLocks, &what, &[rival.asked, tenure.asked, proof, confirmed]);
        }
        holders.push((tenure, confirmed));
    }
}
