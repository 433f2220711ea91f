//! A running node's side of operator commands and of `--http`.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use larkfs_host::rpc::Rpc;
use larkfs_host::{Host, Readings};
use larkfs_node::{Node, Status, plight, refound, refound_keeping};
use larkfs_operator::{Recent, Survey};
use larkfs_runtime::{Baton, defer};
use serde_json::{Value, json};

use super::Parts;
use crate::control::{Replier, Request};
use crate::{doctor, http};

/// The mount appears before the node has joined, and a script that has seen it may ask at once.
const JOINING_TIME: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(10);
const NOT_JOINED: &str = "the node is opening its disk, or waiting to hear from its cluster: start most of the other nodes. If \
                          their disks are gone, or were put back from backups, run `larkfs accept-loss`";

pub(super) fn answer(parts: &Rc<Parts>, host: &Host, request: Request, replier: Replier) {
    let parts = parts.clone();
    host.spawn(async move {
        let Parts { rpc, mount, node, began } = &*parts;
        while node.get().is_none() && rpc.host().now() < *began + JOINING_TIME {
            rpc.host().sleep(LOOK_INTERVAL).await;
        }
        let is_last = matches!(request, Request::StopAll);
        let answer =
            carry_out(node.get().cloned(), rpc, mount, request).await.map_err(|error| error.to_string());
        match answer {
            // Not deferred, since the process may end as soon as this step has.
            Ok(answer) if is_last => replier.reply_and_hold_until_exit(answer),
            answer => defer(move || replier.reply(answer)),
        }
    });
}

async fn carry_out(
    node: Option<Node>,
    rpc: &Rpc,
    mount: &Rc<larkfs_mount::Logic>,
    request: Request,
) -> Result<Value> {
    let why_not = if node.is_none() { plight(rpc, false).await.ok().flatten() } else { None };
    let node = || node.as_ref().with_context(|| why_not.map_or(NOT_JOINED.into(), |it| it.to_string()));
    let operator = || node().map(Node::operator);
    Ok(match request {
        Request::Meters => meters_as_json(rpc.host().meters().read()),
        Request::LostLocks => {
            let client = node()?.fs();
            json!((client.locks_in_doubt() == 0).then(|| client.lost_locks()))
        }
        Request::Status => json!(node()?.status().await),
        Request::Survey { with_files } => json!(operator()?.survey(with_files).await),
        Request::Locate(ino) => json!(operator()?.locate(ino).await?),
        Request::Warm { ino, offset, everywhere } => json!(operator()?.warm(ino, offset, everywhere).await),
        Request::Check(place) => json!(operator()?.check(place).await?),
        Request::RemoveDangling(place) => json!(operator()?.remove_dangling(place).await?),
        Request::Harmed(from) => json!(operator()?.harmed(from).await),
        Request::StopAll => {
            // This fetches the latest map, so that the stop is also for a node that has only just joined.
            node()?.status().await;
            json!(operator()?.stop_all().await)
        }
        Request::TakeTurns(nodes) => {
            json!(operator()?.take_turns(nodes).await.err().map(|why| why.to_string()))
        }
        Request::TestPaths(peers) => json!((rpc.address(), doctor::test_paths(rpc, &peers).await)),
        Request::Waves => json!(operator()?.waves()?),
        Request::AcceptLosses => json!(operator()?.accept_losses().await),
        Request::Mendings => json!(operator()?.mendings().await),
        Request::Refound { gone, is_confirmed } => json!(match node() {
            Ok(node) => node.refound(&gone, is_confirmed).await?,
            Err(_) => refound(rpc, &gone, is_confirmed).await?,
        }),
        Request::RefoundKeeping { gone, keep, is_confirmed } => {
            json!(refound_keeping(rpc, &gone, &keep, is_confirmed).await?)
        }
        Request::Plight { yields } => json!(plight(rpc, yields).await?),
        Request::PrepareForSleep => json!(mount.clone().prepare_for_sleep().await),
        Request::Wake => json!(mount.wake()),
        Request::History | Request::Import => json!(node().map(drop)?),
        Request::Restart { .. } | Request::ServingVersion => unreachable!("the main thread answers these"),
        Request::Petition(petition) => json!(operator()?.petition(&petition).await?),
    })
}

fn meters_as_json(Readings { counters, gauges, histograms }: Readings) -> Value {
    let histograms: BTreeMap<_, _> = histograms
        .into_iter()
        .map(|(name, it)| {
            (name, json!({ "buckets": it.doublings(), "total_seconds": it.total.as_secs_f64() }))
        })
        .collect();
    json!({ "counters": counters, "gauges": gauges, "histograms": histograms })
}

impl http::Source for Baton<Rc<Parts>> {
    fn readings(&self) -> Readings {
        self.enter(|_, host| host.meters().read())
    }

    fn status(&self) -> Option<Status> {
        self.block_on(|parts, _| {
            let node = parts.node.get().cloned();
            async move { Some(node?.status().await) }
        })
    }

    fn survey(&self) -> Option<Survey> {
        self.block_on(|parts, _| {
            let node = parts.node.get().cloned();
            async move { Some(node?.operator().survey(true).await) }
        })
    }

    fn recent(&self) -> Option<Recent> {
        self.block_on(|parts, _| {
            let node = parts.node.get().cloned();
            async move { Some(node?.operator().recent().await) }
        })
    }
}
