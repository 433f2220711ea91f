//! The last few minutes of every node's vitals, so that a dashboard opens with its graphs filled.
//!
//! Each node keeps its own, which costs no traffic until somebody looks. See journal/who-is-busy.md.

use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::NodeId;
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::{Activity, CALL_TIME_MAX, NodeSummary, Operator, Survey, Vitals};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
const SAMPLES_MAX: usize = 37;

/// Of each node that has answered, the latest first.
pub struct Recent(BTreeMap<NodeId, Vec<Vitals>>);

#[derive(Serialize, Deserialize)]
struct AskRecent;

impl Request for AskRecent {
    const METHOD: Method = Method(Service::Operator, 70);
    type Reply = Vec<Vitals>;
}

impl Operator {
    /// Never returns.
    pub async fn keep_recent_vitals(self) {
        let (host, operator) = (self.view.host(), self.clone());
        self.view.rpc().serve(move |_, AskRecent| std::future::ready(operator.recent.borrow().clone()));
        loop {
            let vitals = self.vitals(false);
            self.recent.borrow_mut().insert(0, vitals);
            self.recent.borrow_mut().truncate(SAMPLES_MAX);
            host.sleep(SAMPLE_INTERVAL).await;
        }
    }

    pub async fn recent(&self) -> Recent {
        let questions = self.view.map().members.keys().map(|&node| (node, AskRecent)).collect();
        Recent(self.ask_each(questions, CALL_TIME_MAX).await.into_iter().collect())
    }
}

impl Recent {
    /// What led up to `now`, the earliest first, each with its time on the clock of `now`. Nodes do not sample in step,
    /// so the times are out by up to half an interval.
    pub fn activities(&self, now: &Survey) -> Vec<(f64, Activity)> {
        let survey = |age: usize| {
            let then = |node: &NodeSummary| NodeSummary {
                vitals: self.0.get(&node.id).and_then(|samples| samples.get(age)).cloned(),
                ..node.clone()
            };
            let at_seconds = now.at_seconds - (age as f64 + 0.5) * SAMPLE_INTERVAL.as_secs_f64();
            Survey { at_seconds, nodes: now.nodes.iter().map(then).collect() }
        };
        let count = self.0.values().map(Vec::len).max().unwrap_or(0).min(SAMPLES_MAX);
        let surveys = Vec::from_iter((0..count).rev().map(survey));
        surveys
            .array_windows()
            .map(|[earlier, later]| (later.at_seconds, Activity::between(earlier, later)))
            .collect()
    }
}
