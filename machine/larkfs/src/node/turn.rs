//! A store that is told to stop goes on working until the others can do without it, for a limited time.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use larkfs_runtime::Baton;

use super::inbox::{News, Post};
use super::{Parts, REMINDER_INTERVAL, readiness};

/// About as long as another machine takes to reboot.
const WAIT_UNDER_SYSTEMD: Duration = Duration::from_secs(120);

/// Posts [`News::MayStop`] in the end, whatever the council says.
pub(super) fn await_turn(baton: &Baton<Rc<Parts>>, limit: Option<Duration>, post: Post) {
    let limit = limit.or(readiness::is_under_systemd().then_some(WAIT_UNDER_SYSTEMD)).unwrap_or_default();
    baton.enter(|parts, host| {
        let (node, clock) = (parts.node.get().cloned(), host.clone());
        host.spawn(async move {
            if let Some(node) = node.filter(|_| !limit.is_zero()) {
                let mut turn = pin!(node.operator().await_turn(limit));
                let outcome = loop {
                    readiness::ask_for_more_time();
                    if let Ok(outcome) = clock.timeout(REMINDER_INTERVAL, &mut turn).await {
                        break outcome;
                    }
                };
                if let Err(why) = outcome {
                    tracing::warn!("stopping out of turn, so some files may wait for this machine: {why}");
                }
            }
            post.send(News::MayStop);
        });
    });
}
