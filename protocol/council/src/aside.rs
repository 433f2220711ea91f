//! Deleting the metadata that a node has set aside, once the cluster is known to do without it.

use std::rc::Rc;
use std::time::Duration;

use larkfs_replica::Storage;

use crate::calls::AreShardsSafe;
use crate::membership::Local;
use crate::refounding::holdings::Holder;
use crate::refounding::placeholders::Placeholders;

const ASKING_PAUSE: Duration = Duration::from_secs(1);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);
/// While a shard changes hands, one set of reports may count it twice and another shard not at all.
const ASSURANCES_NEEDED: u32 = 3;

impl Local {
    /// `since` is a version of the map in which the replicas that were set aside count no more.
    pub async fn discard_aside_when_safe(self: Rc<Self>, holder: Rc<Holder>, since: u64) {
        let host = self.host();
        if !Storage::has_aside(host).await.unwrap_or(false) {
            return;
        }
        // Placeholders come and go only with a restart of every node.
        let placeholders = Placeholders::of(&self.view.map());
        if !placeholders.is_empty() {
            let Ok(copies) = holder.copies_aside().await else { return };
            if copies.into_iter().any(|(group, last)| placeholders.is_original(group, last)) {
                tracing::warn!("this disk has a copy of a shard that was given up: run `larkfs accept-loss`");
                return self.view.update_report(|report| report.has_missing_shard = true);
            }
        }
        let mut assurances = 0;
        while assurances < ASSURANCES_NEEDED {
            host.sleep(ASKING_PAUSE).await;
            let answer = self.contacts.call_chair(&AreShardsSafe { since }, ANSWER_TIME_MAX, |it| it).await;
            assurances = if matches!(answer, Some((_, true))) { assurances + 1 } else { 0 };
        }
        match Storage::discard_aside(host).await {
            Ok(()) => {
                tracing::info!("the metadata that was set aside is safe elsewhere, and has been deleted")
            }
            Err(error) => tracing::warn!(%error, "cannot delete the metadata that was set aside"),
        }
    }
}
