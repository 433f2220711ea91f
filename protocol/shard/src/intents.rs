//! The records of a transaction across shards: an intent at each participant, and the decision at
//! the coordinator. A transaction with no decision, and no coordinator at work on it, has aborted.

use larkfs_base::{ShardId, Timestamp};
use larkfs_meta::{Attr, Serial};
use serde::{Deserialize, Serialize};

use crate::{Draft, Effects, Obstacle, State, Step, keys};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionId {
    pub coordinator: ShardId,
    pub serial: Serial,
}

/// Names one intent in its shard. A prepare that is repeated gets another ticket, which no decision
/// will name, so steps are never taken twice.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket(pub Serial);

/// Steps that the shard has promised to take if it is told to.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Intent {
    pub ticket: Ticket,
    pub transaction: TransactionId,
    pub steps: Vec<Step>,
    pub now: Timestamp,
    pub stamp: u64,
    /// Until it is decided, what it would make false is neither read nor changed.
    pub effects: Effects,
}

/// A transaction that has committed, kept until every participant has heard.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Decision {
    pub serial: Serial,
    pub intents: Vec<(ShardId, Ticket)>,
}

impl State<'_> {
    pub fn intents(self) -> Vec<Intent> {
        self.scan_while(keys::intent(Ticket::default()), |_| true)
    }

    pub fn decision(self, serial: Serial) -> Option<Decision> {
        self.get(keys::decision(serial))
    }

    pub fn decisions(self) -> Vec<Decision> {
        self.scan_while(keys::decision(Serial::default()), |_| true)
    }
}

impl Draft<'_> {
    /// Checks that the steps can be taken, and records the promise. Returns the inode that they
    /// would add or link, too.
    pub fn prepare(
        &mut self,
        ticket: Ticket,
        transaction: TransactionId,
        steps: &[Step],
    ) -> Result<(Intent, Option<Attr>), Obstacle> {
        let mut steps = steps.to_vec();
        for step in &mut steps {
            if let Step::Add(newborn) = step {
                self.number(newborn)?;
            }
        }
        let mut rehearsal = Draft::new(self, self.shard, self.now).in_epoch(self.effects.epoch, self.catalog);
        rehearsal.stamp = self.stamp;
        let subject = rehearsal.take_steps(&steps);
        self.effects = rehearsal.effects;
        steps.retain(|step| !matches!(step, Step::CheckIsWhole(_) | Step::CheckIsAccepted(_)));
        let intent = Intent {
            ticket,
            transaction,
            steps,
            now: self.now,
            stamp: self.stamp,
            effects: self.effects.clone(),
        };
        self.put(keys::intent(ticket), &intent);
        Ok((intent, subject?))
    }

    /// Takes an intent's steps or drops them, unless that has been done already.
    pub fn resolve(&mut self, ticket: Ticket, commit: bool) {
        let Some(intent) = self.state().get(keys::intent(ticket)) else { return };
        self.delete(keys::intent(ticket));
        if commit {
            (self.now, self.stamp, self.effects.epoch) = (intent.now, intent.stamp, intent.effects.epoch);
            let is_sound = self.take_steps(&intent.steps).is_ok() || self.state().is_partial();
            assert!(is_sound, "nothing that an intent depends on changes while it stands");
            // A new inode counts from its preparing, since when its creator may have had it open.
            self.effects.born = None;
        }
    }

    pub fn decide(&mut self, decision: &Decision) {
        self.put(keys::decision(decision.serial), decision);
    }

    pub fn forget_decision(&mut self, serial: Serial) {
        self.delete(keys::decision(serial));
    }
}
