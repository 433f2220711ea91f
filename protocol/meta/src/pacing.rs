//! Sending requests again that a manager has had no room for.
//!
//! If each tried again by itself, the refusals alone would keep the manager busy. So they stand in one line for each manager's
//! node and method. The line moves ever faster until one of them is refused again, and then slows down.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::NodeId;
use larkfs_host::rpc::Method;
use larkfs_host::{Budget, Host};

const FIRST_GAP: Duration = Duration::from_millis(10);
const GAP_MIN: Duration = Duration::from_micros(50);
const GAP_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Pacing(RefCell<BTreeMap<(NodeId, Method), Line>>);

struct Line {
    head: Budget,
    length: usize,
    /// Between two that leave it.
    gap: Duration,
}

impl Pacing {
    /// Waits until a refused request may be sent again. `is_repeat` if it has stood in the line before.
    pub async fn wait(&self, host: &Host, key: (NodeId, Method), is_repeat: bool) {
        let head = self.update(key, |line| {
            line.length += 1;
            line.gap = if is_repeat { GAP_MAX.min(line.gap * 2) } else { line.gap };
            line.head.clone()
        });
        let _place = scopeguard::guard((), |()| self.update(key, |line| line.length -= 1));
        let _head = head.take(1).await;
        let gap = self.update(key, |line| {
            line.gap = GAP_MIN.max(line.gap * 4 / 5);
            line.gap
        });
        host.sleep(gap).await;
    }

    fn update<T>(&self, key: (NodeId, Method), change: impl FnOnce(&mut Line) -> T) -> T {
        let mut lines = self.0.borrow_mut();
        let line =
            lines.entry(key).or_insert_with(|| Line { head: Budget::new(1), length: 0, gap: FIRST_GAP });
        let result = change(line);
        if line.length == 0 {
            lines.remove(&key);
        }
        result
    }
}
