//! A bound on jobs that are started by the thousand, one for each of a program's files.
//!
//! Unlike a [`Budget`](crate::Budget), it may be held during any wait. The jobs under way may be waiting for a machine that is
//! away, or even for one that is in line behind them. So when none of them has ended for a while, they no longer count.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::oneshot;
use futures::future::{Either, select};
use futures::stream::FuturesUnordered;

use crate::{Host, Work};

const STANDSTILL_AFTER: Duration = Duration::from_millis(250);

/// Each key has a line of its own. Its clones share those.
#[derive(Clone)]
pub struct Throttle<K: Ord + Copy + 'static> {
    host: Host,
    width: usize,
    lines: Rc<RefCell<BTreeMap<K, Line<K>>>>,
}

struct Line<K: Ord + Copy + 'static> {
    /// The jobs that count have a clone each.
    counted: Rc<()>,
    waiting: VecDeque<oneshot::Sender<Turn<K>>>,
    has_moved: bool,
    is_watched: bool,
}

/// A job is under way until this is dropped.
#[must_use]
pub struct Turn<K: Ord + Copy + 'static> {
    throttle: Throttle<K>,
    key: K,
    count: Option<Rc<()>>,
}

impl<K: Ord + Copy + 'static> Line<K> {
    fn under_way(&self) -> usize {
        Rc::strong_count(&self.counted) - 1
    }
}

impl<K: Ord + Copy + 'static> Throttle<K> {
    /// `width` jobs of each key run at once.
    pub fn new(host: &Host, width: usize) -> Throttle<K> {
        Throttle { host: host.clone(), width, lines: Rc::default() }
    }

    pub async fn turn(&self, key: K) -> Turn<K> {
        let (sender, turn) = oneshot::channel();
        {
            let mut lines = self.lines.borrow_mut();
            let line = lines.entry(key).or_insert_with(|| Line {
                counted: Rc::default(),
                waiting: VecDeque::new(),
                has_moved: false,
                is_watched: false,
            });
            if line.under_way() < self.width {
                return self.issue(key, line);
            }
            line.waiting.push_back(sender);
            if !std::mem::replace(&mut line.is_watched, true) {
                self.host.spawn(self.clone().watch(key));
            }
        }
        turn.await.expect("a line lasts while anybody waits in it")
    }

    /// Does `job` for each of `items`, and returns the results in any order. It has one place in line at a time, so a caller with few
    /// items is not behind all of another's.
    pub async fn each<I, T>(
        &self,
        key: K,
        items: impl IntoIterator<Item = I>,
        job: impl AsyncFn(I) -> T,
    ) -> Vec<T> {
        let (mut running, mut results, job) = (FuturesUnordered::new(), Vec::new(), &job);
        for item in items {
            self.host.charge(Work::Operations(1));
            let mut turn = pin!(async {
                self.host.give_way().await;
                self.turn(key).await
            });
            let turn = loop {
                match select(&mut turn, running.next()).await {
                    Either::Left((turn, _)) => break turn,
                    Either::Right((Some(result), _)) => results.push(result),
                    Either::Right((None, turn)) => break turn.await,
                }
            };
            running.push(async move {
                let _turn = turn;
                job(item).await
            });
        }
        results.extend(running.collect::<Vec<_>>().await);
        results
    }

    fn issue(&self, key: K, line: &Line<K>) -> Turn<K> {
        Turn { throttle: self.clone(), key, count: Some(line.counted.clone()) }
    }

    fn move_up(&self, key: K) {
        let mut lines = self.lines.borrow_mut();
        let Some(line) = lines.get_mut(&key) else { return };
        line.has_moved = true;
        while line.under_way() < self.width
            && let Some(next) = line.waiting.pop_front()
        {
            if let Err(mut unwanted) = next.send(self.issue(key, line)) {
                unwanted.count = None;
            }
        }
        if line.under_way() == 0 && !line.is_watched {
            lines.remove(&key);
        }
    }

    async fn watch(self, key: K) {
        let mut is_needed = true;
        while is_needed {
            self.lines.borrow_mut().entry(key).and_modify(|line| line.has_moved = false);
            self.host.sleep(STANDSTILL_AFTER).await;
            self.lines.borrow_mut().entry(key).and_modify(|line| {
                is_needed = !line.waiting.is_empty();
                line.is_watched = is_needed;
                if is_needed && !line.has_moved {
                    line.counted = Rc::default();
                }
            });
            self.move_up(key);
        }
    }
}

impl<K: Ord + Copy + 'static> Drop for Turn<K> {
    fn drop(&mut self) {
        if self.count.take().is_some() {
            self.throttle.move_up(self.key);
        }
    }
}
