//! Making sure that a fragment is missing, before it counts against the cluster's health.
//!
//! That a store lacks one proves little. Its segment may be on its way in or out, or its slot may be moving. Only the shard
//! knows which segments should be whole. A segment is whole before it is live, and dead before it loses a fragment. So a
//! fragment is missing if no holder has it between two moments at which its segment is live.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use larkfs_base::Segment;
use larkfs_map::View;
use larkfs_store::ask_holders;
use larkfs_stripe::Fragment;

/// How far a segment has got. One whose shard does not say is taken to be live.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Garbage,
    /// No file points to it yet, and its writer may still be sending it.
    Uncommitted,
    Live,
}

pub type Stages = BTreeMap<Segment, Stage>;
type Ask = Rc<dyn Fn(BTreeSet<Segment>) -> LocalBoxFuture<'static, Stages>>;

pub struct Absences {
    view: View,
    ask: RefCell<Ask>,
}

impl Absences {
    pub fn new(view: &View) -> Absences {
        let ask: Ask = Rc::new(|_| std::future::ready(Stages::new()).boxed_local());
        Absences { view: view.clone(), ask: RefCell::new(ask) }
    }

    pub fn ask_shards_by(&self, ask: Ask) {
        self.ask.replace(ask);
    }

    pub async fn stage_of(&self, segment: Segment) -> Stage {
        self.stages([segment].into()).await.remove(&segment).unwrap_or(Stage::Live)
    }

    /// Those of the `doubted` that are missing from segments of the `least` stage or beyond. Nobody is asked about a group
    /// that has a node down, since the cluster is not healthy in any case, and its repair must not wait.
    pub async fn confirm(&self, mut doubted: BTreeSet<Fragment>, least: Stage) -> BTreeSet<Fragment> {
        let evident = Vec::from_iter(doubted.extract_if(.., |it| !self.is_all_present(it.segment)));
        self.keep_from(least, &mut doubted).await;
        let census = ask_holders(&self.view, &Vec::from_iter(segments_of(&doubted))).await;
        doubted.retain(|&fragment| !census.is_sound(fragment));
        self.keep_from(least, &mut doubted).await;
        doubted.extend(evident);
        doubted
    }

    fn is_all_present(&self, segment: Segment) -> bool {
        self.view.map().group(segment.group).is_some_and(|group| {
            group.slots.iter().flat_map(|slot| slot.holders()).all(|node| self.view.is_responsive(node))
        })
    }

    async fn keep_from(&self, least: Stage, fragments: &mut BTreeSet<Fragment>) {
        let stages = self.stages(segments_of(fragments)).await;
        fragments.retain(|it| stages.get(&it.segment).is_none_or(|&stage| stage >= least));
    }

    async fn stages(&self, segments: BTreeSet<Segment>) -> Stages {
        let ask = self.ask.borrow().clone();
        ask(segments).await
    }
}

fn segments_of(fragments: &BTreeSet<Fragment>) -> BTreeSet<Segment> {
    fragments.iter().map(|fragment| fragment.segment).collect()
}
