//! Testing the node's link, against a few other nodes.
//!
//! The node sends a witness a message of several packets over a connection, and has it sent back. Meanwhile it pings
//! the witness by datagram. A loaded link is slow, but delivers both. A sick link loses many of the pings, or delivers
//! them while the message does not move. The link is sick only if no witness finds it sound, since the fault may be
//! the witness's own.
//!
//! Patience is counted in pings that were answered, and not in time. So it grows when this process is starved, and
//! a link that is simply cut proves nothing: the end of the lease deals with that.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, join, select};
use futures::stream::FuturesUnordered;
use larkfs_base::{KIB, NodeId};
use larkfs_host::Lane;
use larkfs_host::rpc::{CallError, Reflect, Rpc};
use larkfs_map::Ailment;

use crate::membership::Local;

/// Longer than a jumbo frame, so that the message needs packets of the full size on any link.
const MESSAGE_BYTES: usize = 10 * KIB;
const WITNESSES_MAX: usize = 4;
const WITNESSES_TO_CONVICT: usize = 2;
/// Nearly every test is over by then, having cost the first witness one message and one round of pings.
const FIRST_WITNESS_TIME: Duration = Duration::from_millis(200);

const PINGS_PER_ROUND: u32 = 4;
const ROUND_INTERVAL: Duration = Duration::from_millis(40);
/// A ping counts as lost once one that was sent this many rounds later has been answered.
const ROUNDS_REORDERED_MAX: usize = 2;
/// A witness that has answered nothing for this many rounds has no opinion.
const ROUNDS_UNHEARD_MAX: usize = 32;
/// Loss is judged over this many rounds, of those in which some ping was answered.
const ROUNDS_JUDGED: usize = 16;
/// A link that loses 30% of its packets in one direction loses 19 of those 64 pings, and a congested one a few.
const LOST_PINGS_MAX: u32 = 10;
/// The message must have come back within this many such rounds, and a few of the node's usual reply times.
const ROUNDS_UNTIL_STALLED: usize = 32;
const REPLY_TIMES_ALLOWED: u32 = 3;
/// Longer than any test runs: a test ends by its count of rounds.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(10);

/// A test is begun when some call has had to wait, but no sooner than this after the last.
const TEST_GAP_MIN: Duration = Duration::from_millis(250);
/// Slow tests that find nothing are that much rarer, or testing would add to an overload.
const TEST_GAP_PER_TEST_TIME: u32 = 4;
const TEST_GAP_MAX: Duration = Duration::from_secs(10);

/// What one witness, or a whole test, says of the link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Opinion {
    /// `is_lossless` if not one ping was lost.
    Sound {
        is_lossless: bool,
    },
    Sick(Ailment),
    None,
}

impl Local {
    pub(super) async fn keep_testing_link(self: Rc<Self>) {
        let (host, finding) = (self.host(), &self.self_test.link);
        let mut was_sick_last_time = false;
        loop {
            let (began, is_suspect) = (host.now(), finding.get().is_some());
            let opinion = test(self.view.rpc(), &self.witnesses(), is_suspect).await;
            let (probed, took) = (self.view.rpc().probed().notified(), host.now() - began);
            match opinion {
                Opinion::Sick(ailment) => self.record_finding(finding, Some(ailment)).await,
                // A lossy link passes one test now and then.
                Opinion::Sound { .. } if !was_sick_last_time => self.record_finding(finding, None).await,
                Opinion::Sound { .. } | Opinion::None => {}
            }
            was_sick_last_time = matches!(opinion, Opinion::Sick(_));

            // A quarantined node makes few calls that could prompt a test, and its release depends on the tests.
            let is_quarantined = self.view.map().ailment_of(self.view.me()).is_some();
            let is_clean = opinion == Opinion::Sound { is_lossless: true } && !is_suspect && !is_quarantined;
            let gap = if is_clean { took * TEST_GAP_PER_TEST_TIME } else { Duration::ZERO };
            host.sleep(gap.clamp(TEST_GAP_MIN, TEST_GAP_MAX)).await;
            if is_clean {
                let _or_test_anyway = host.timeout(host.jitter(TEST_GAP_MAX), probed).await;
            }
        }
    }

    /// Nodes at even distances round the list of members, so that they seldom share a switch, and each node is the
    /// first witness of only one other.
    fn witnesses(&self) -> Vec<NodeId> {
        let (map, me) = (self.view.map(), self.view.me());
        let others = map.members.range(me..).chain(map.members.range(..me));
        let others: Vec<NodeId> =
            others.filter(|&(&node, member)| node != me && member.is_up()).map(|(&node, _)| node).collect();
        let step = (others.len() / WITNESSES_MAX).max(1);
        others.into_iter().step_by(step).take(WITNESSES_MAX).collect()
    }
}

/// A link that `is_suspect` gets no benefit from a lucky first round.
async fn test(rpc: &Rpc, witnesses: &[NodeId], is_suspect: bool) -> Opinion {
    if witnesses.is_empty() {
        return Opinion::Sound { is_lossless: true };
    }
    let hear = async |(rank, &witness)| {
        if rank > 0 {
            rpc.host().sleep(FIRST_WITNESS_TIME).await;
        }
        ask_witness(rpc, witness, rank == 0 && !is_suspect).await
    };
    let mut opinions: FuturesUnordered<_> = witnesses.iter().enumerate().map(hear).collect();
    let mut ailments = Vec::new();
    while let Some(opinion) = opinions.next().await {
        match opinion {
            Opinion::Sound { .. } => return opinion,
            Opinion::Sick(ailment) => ailments.push(ailment),
            Opinion::None => {}
        }
    }
    ailments.get(WITNESSES_TO_CONVICT - 1).map_or(Opinion::None, |&ailment| Opinion::Sick(ailment))
}

/// With `may_end_early`, the witness is satisfied as soon as the message is back, if no ping has been lost.
async fn ask_witness(rpc: &Rpc, witness: NodeId, may_end_early: bool) -> Opinion {
    let (host, is_back, rounds) = (rpc.host(), Cell::new(false), RefCell::new(Rounds::default()));
    let message = async {
        let request = Reflect(vec![0; MESSAGE_BYTES].into());
        // A refusal has come over the connections too.
        while !matches!(
            rpc.call(witness, &request, ANSWER_TIME_MAX).await,
            Ok(_) | Err(CallError::Refused(_))
        ) {
            host.sleep(ROUND_INTERVAL * 2).await;
        }
        is_back.set(true);
    };
    let verdict = async {
        let mut pings = FuturesUnordered::new();
        loop {
            let round = rounds.borrow_mut().begin();
            pings.extend(
                (0..PINGS_PER_ROUND)
                    .map(|_| async move { (round, rpc.ping(witness, ANSWER_TIME_MAX).await) }),
            );
            let ordinary_thread_has_run = host.blocking(Lane::Compute, || ());
            let answers = async {
                while let Some((round, is_answered)) = pings.next().await {
                    rounds.borrow_mut().answered[round] += u32::from(is_answered);
                }
            };
            let _the_rest_may_yet_come =
                join(host.timeout(ROUND_INTERVAL, answers), host.sleep(ROUND_INTERVAL)).await;
            // Connections are served by ordinary threads, which may be starved while this runs on an urgent one.
            ordinary_thread_has_run.await;
            let allowance =
                (rpc.reply_time() * REPLY_TIMES_ALLOWED).div_duration_f64(ROUND_INTERVAL) as usize;
            if let Some(opinion) = rounds.borrow().opinion(is_back.get(), may_end_early, allowance) {
                return opinion;
            }
        }
    };
    match select(pin!(message), pin!(verdict)).await {
        Either::Left(((), verdict)) => verdict.await,
        Either::Right((opinion, _)) => opinion,
    }
}

/// The rounds of pings that have been sent to one witness.
#[derive(Default)]
struct Rounds {
    /// For each round, how many of its pings have been answered so far.
    answered: Vec<u32>,
}

impl Rounds {
    fn begin(&mut self) -> usize {
        self.answered.push(0);
        self.answered.len() - 1
    }

    /// `None` until there is evidence enough. The message is given `extra_rounds` more than usual.
    fn opinion(&self, is_message_back: bool, may_end_early: bool, extra_rounds: usize) -> Option<Opinion> {
        let rounds_heard = self.answered.iter().rposition(|&count| count > 0).map_or(0, |last| last + 1);
        let is_lossless =
            rounds_heard > 0 && self.answered[..rounds_heard].iter().all(|&it| it == PINGS_PER_ROUND);
        // A round without any answer is a moment's outage, and says nothing of the rate of loss.
        let closed = &self.answered[..rounds_heard.saturating_sub(ROUNDS_REORDERED_MAX)];
        let judged = || closed.iter().filter(|&&count| count > 0);
        let lost: u32 = judged().take(ROUNDS_JUDGED).map(|count| PINGS_PER_ROUND - count).sum();
        let is_loss_known = judged().count() >= ROUNDS_JUDGED;
        if is_loss_known && lost > LOST_PINGS_MAX {
            Some(Opinion::Sick(Ailment::PacketLoss))
        } else if is_message_back && (is_loss_known || may_end_early && is_lossless) {
            Some(Opinion::Sound { is_lossless })
        } else if judged().count() >= ROUNDS_UNTIL_STALLED + extra_rounds {
            Some(Opinion::Sick(Ailment::StalledConnections))
        } else {
            (self.answered.len() - rounds_heard >= ROUNDS_UNHEARD_MAX).then_some(Opinion::None)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn opinion(answered: Vec<u32>, is_message_back: bool) -> Option<Opinion> {
        Rounds { answered }.opinion(is_message_back, true, 0)
    }

    #[test]
    fn an_outage_is_neither_loss_nor_a_stall() {
        let outage = |rounds| [vec![4; 5], vec![0; rounds], vec![4; 15]].concat();
        assert_eq!(opinion(outage(30), false), None);
        assert_eq!(opinion(outage(30), true), Some(Opinion::Sound { is_lossless: false }));
        assert_eq!(opinion(vec![0; 32], false), Some(Opinion::None));
    }

    #[test]
    fn pings_that_are_late_are_not_lost() {
        assert_eq!(opinion([vec![4; 10], vec![1, 1], vec![0; 20]].concat(), true), None);
    }

    #[test]
    fn steady_loss_and_a_message_that_stays_away_are_ailments() {
        assert_eq!(opinion(vec![3; 18], true), Some(Opinion::Sick(Ailment::PacketLoss)));
        assert_eq!(opinion(vec![4; 34], false), Some(Opinion::Sick(Ailment::StalledConnections)));
    }
}
