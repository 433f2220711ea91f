//! Keeping the segments of a file's earlier version from being deleted, for as long as this node reads them.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};

use larkfs_base::{Ino, Level, SegmentId, ShardId};
use larkfs_meta::{Query, Token, WhichPinned};

use super::Session;

/// It ends when it is dropped.
pub(crate) struct Pin {
    ino: Ino,
    /// Until they are known, it holds all of the shard's.
    segments: OnceCell<BTreeSet<SegmentId>>,
}

impl Pin {
    pub fn narrow_to(&self, segments: impl Iterator<Item = SegmentId>) {
        self.segments.get_or_init(|| segments.collect());
    }

    fn holds(&self, segment: &SegmentId) -> bool {
        self.segments.get().is_none_or(|it| it.contains(segment))
    }
}

#[derive(Default)]
pub(super) struct Pins(RefCell<Vec<Weak<Pin>>>);

impl Pins {
    fn add(&self, ino: Ino) -> Rc<Pin> {
        let pin = Rc::new(Pin { ino, segments: OnceCell::new() });
        self.0.borrow_mut().retain(|it| it.strong_count() > 0);
        self.0.borrow_mut().push(Rc::downgrade(&pin));
        pin
    }

    fn in_shard(&self, shard: ShardId) -> Vec<Rc<Pin>> {
        self.0.borrow().iter().filter_map(Weak::upgrade).filter(|it| it.ino.shard() == shard).collect()
    }

    /// For the answer to a roll call.
    pub fn tokens(&self, shard: ShardId) -> Vec<Token> {
        self.in_shard(shard).iter().map(|it| Token::Pin(it.ino)).collect()
    }

    pub fn answer(&self, WhichPinned(shard, mut dead): WhichPinned) -> Option<Vec<SegmentId>> {
        let pins = self.in_shard(shard);
        dead.retain(|segment| pins.iter().any(|it| it.holds(segment)));
        (!pins.is_empty()).then_some(dead)
    }
}

impl Session {
    /// It covers the extents that are looked up afterwards. `None` while the cluster's managers may be too old for it.
    pub async fn pin(&self, ino: Ino) -> Option<Rc<Pin>> {
        let pin = self.view().map().allows(Level(8)).then(|| self.0.pins.add(ino))?;
        self.ask(Query::Pin { ino }).await;
        // The cleaner may have moved what these point to.
        self.forget_extents(ino);
        Some(pin)
    }
}
