//! Taking, pinning and dropping snapshots. See journal/snapshots.md.
//!
//! A snapshot is one commit of the council, which begins a new epoch. No shard is told: each draft takes the epoch that
//! its node has heard of.

use std::pin::pin;
use std::rc::Rc;

use futures::future::select;
use futures::{StreamExt, stream};
use larkfs_base::{Epoch, LeaseId};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_map::{
    Catalog, CatalogHead, ClusterMap, Edit, Fulfilment, Order, Quota, Retention, Snapshot, View,
    name_after_time,
};
use serde::{Deserialize, Serialize};

use super::{Chair, schedule};
use crate::calls::Testify;
use crate::lease::{RENEWAL_INTERVAL, TERM, majority_of};
use crate::ledger::Draft;

const QUOTAS_MAX: usize = 4096;
const NAME_BYTES_MAX: usize = 100;
/// So that their answers do not overflow the chair's socket.
const ANNOUNCEMENTS_AT_ONCE_MAX: usize = 128;

/// Says nothing but what every message says: its sender's epoch.
#[derive(Serialize, Deserialize)]
struct AnnounceEpoch;

impl Request for AnnounceEpoch {
    const METHOD: Method = Method(Service::Council, 41);
    type Reply = Epoch;
}

pub fn answer_announcements(view: &View) {
    let rpc = view.rpc().clone();
    view.rpc().serve(move |_, AnnounceEpoch| std::future::ready(rpc.epoch()));
}

impl Chair {
    pub(super) async fn fulfil(self: Rc<Self>, order: Order) -> Option<<Order as Request>::Reply> {
        let is_take = matches!(order, Order::Take { .. });
        let outcome = self.edit_catalog(&mut self.draft.borrow_mut(), order);
        self.commit().await?;
        if let (true, Ok(snapshot)) = (is_take && !larkfs_base::planted("snapshots-return-early"), &outcome) {
            select(pin!(self.tell_every_holder(*snapshot)), pin!(self.outlast_earlier_grants())).await;
        }
        Some(Some(outcome.map(|snapshot| Fulfilment { map_version: self.local.atlas.version(), snapshot })))
    }

    fn edit_catalog(&self, draft: &mut Draft, order: Order) -> Result<Epoch, String> {
        let ClusterMap { catalog, quotas, .. } = draft.map();
        let find = |epoch| catalog.snapshots.get(&epoch).cloned().ok_or("the snapshot has been dropped");
        match order {
            Order::Take { name, is_pinned, tag } => {
                if let Some((&taken, _)) = catalog.snapshots.iter().find(|(_, it)| it.tag == tag) {
                    return Ok(taken);
                }
                name.as_deref().map_or(Ok(()), |name| check_name(catalog, name))?;
                let retention = if is_pinned { one_more_pin(catalog)? } else { Retention::Undo };
                self.take_snapshot(draft, name, retention, tag);
                if !is_pinned {
                    self.holds.borrow_mut().reserve(draft, self.local.host().now());
                }
            }
            Order::Pin(epoch) if find(epoch)?.retention == Retention::Pinned => {}
            Order::Pin(epoch) => {
                let pinned = Snapshot { retention: one_more_pin(catalog)?, ..find(epoch)? };
                draft.edit(Edit::Snapshot(epoch, Some(pinned)));
            }
            Order::Hold(hold) => self.holds.borrow_mut().renew(draft, hold, self.local.host().now()),
            Order::Drop(epochs) => {
                if let Some(used) = self.holds.borrow_mut().claim(&epochs, self.local.host().now()) {
                    let name = find(used)?.name;
                    let advice = "try again when it has ended, or in two minutes unless it is root's";
                    return Err(format!("a restore is using snapshot {name}: {advice}"));
                }
                epochs.into_iter().for_each(|epoch| draft.edit(Edit::Snapshot(epoch, None)))
            }
            Order::Schedule(tiers) => {
                let schedule = tiers.map(schedule::checked).transpose()?;
                draft.edit(Edit::Catalog(CatalogHead { schedule, crowded_at: None, ..catalog.head.clone() }));
            }
            Order::Reserve(Some(percent)) if percent > Catalog::RESERVE_PERCENT_MAX => {
                return Err(format!("the reserve may be at most {}%", Catalog::RESERVE_PERCENT_MAX));
            }
            Order::Reserve(reserve_percent) => {
                draft.edit(Edit::Catalog(CatalogHead { reserve_percent, ..catalog.head.clone() }));
            }
            Order::Quota(dir, Some(_)) if quotas.len() >= QUOTAS_MAX && !quotas.contains_key(&dir) => {
                return Err(format!("{QUOTAS_MAX} directories have quotas, which is the limit"));
            }
            Order::Quota(dir, limit) => draft
                .edit(Edit::Quota(dir, limit.map(|limit_bytes| Quota { limit_bytes, exceeded_at: None }))),
            Order::NoteUsage(dir, bytes) => {
                let quota = *quotas.get(&dir).ok_or("the directory has no quota")?;
                let exceeded_at =
                    (bytes > quota.limit_bytes).then(|| quota.exceeded_at.unwrap_or(draft.next_version()));
                draft.edit(Edit::Quota(dir, Some(Quota { exceeded_at, ..quota })));
            }
            Order::NoteBackup(epoch) => {
                let backed_up = Some(find(epoch)?.taken);
                draft.edit(Edit::Catalog(CatalogHead { backed_up, ..catalog.head.clone() }));
            }
        }
        Ok(draft.map().catalog.head.latest)
    }

    pub(super) fn take_snapshot(
        &self,
        draft: &mut Draft,
        name: Option<String>,
        retention: Retention,
        tag: u64,
    ) {
        let (catalog, taken) = (&draft.map().catalog, self.local.host().wall_clock());
        // Versions leap when the council is founded anew, so epochs leap past any that the last council may have begun.
        let heard = catalog.head.latest.max(self.local.view.rpc().epoch());
        let latest = Epoch(draft.next_version().max(heard.0.saturating_add(1)));
        let suffix = if retention == Retention::Undo { "-undo" } else { "" };
        let name =
            name.unwrap_or_else(|| name_after_time(taken, suffix, |name| catalog.find(name).is_some()));
        draft.edit(Edit::Catalog(CatalogHead { latest, ..catalog.head.clone() }));
        draft.edit(Edit::Snapshot(latest, Some(Snapshot { name, taken, retention, tag })));
        schedule::surplus(&draft.map().catalog)
            .into_iter()
            .for_each(|it| draft.edit(Edit::Snapshot(it, None)));
        self.local.host().meters().add("council_snapshots_taken", 1);
    }

    /// A lease that begins later comes from a chair, and so with the epoch.
    async fn tell_every_holder(&self, epoch: Epoch) {
        let view = &self.local.view;
        let leases = Vec::from_iter(view.map().members.keys().filter_map(|&node| view.map().lease_of(node)));
        let tell = async |lease: LeaseId| {
            while !view.has_expired(lease) && view.rpc().hail(lease.node, &AnnounceEpoch).await < Some(epoch)
            {
                view.host().sleep(RENEWAL_INTERVAL).await;
            }
        };
        stream::iter(leases).for_each_concurrent(ANNOUNCEMENTS_AT_ONCE_MAX, tell).await
    }

    /// Afterwards every valid lease has been renewed by a seat that knew of the epoch.
    async fn outlast_earlier_grants(&self) {
        loop {
            let council = self.local.view.map().council.clone();
            let request = Testify { map_version: self.local.atlas.version(), leases: Vec::new() };
            if self.is_undisputed(council.version)
                && self.hear(&council.seats, &request).await.len() >= majority_of(council.seats.len())
            {
                return self.local.host().sleep(TERM).await;
            }
            self.local.host().sleep(RENEWAL_INTERVAL).await;
        }
    }
}

fn one_more_pin(catalog: &Catalog) -> Result<Retention, String> {
    match catalog.snapshots.values().filter(|it| it.retention == Retention::Pinned).count() {
        ..Catalog::PINNED_MAX => Ok(Retention::Pinned),
        count => Err(format!("{count} snapshots are pinned, which is the limit: drop one first")),
    }
}

/// A snapshot's name is also that of a directory.
fn check_name(catalog: &Catalog, name: &str) -> Result<(), String> {
    if name.is_empty() || name.len() > NAME_BYTES_MAX {
        Err(format!("a snapshot's name must have 1 to {NAME_BYTES_MAX} bytes"))
    } else if name.starts_with(['.', '-']) || name.contains(|it: char| it == '/' || it.is_control()) {
        Err("a snapshot's name must not begin with a dot or a dash, or have a slash or a control character"
            .into())
    } else if catalog.find(name).is_some() {
        Err(format!("there is a snapshot named {name} already"))
    } else {
        Ok(())
    }
}
