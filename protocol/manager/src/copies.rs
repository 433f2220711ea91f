//! Working on a request once, however often it is sent.
//!
//! A client that has had no answer for some seconds sends a copy, and no longer hears the answer to its earlier try. If each
//! copy joined its file's queue, a queue that had once grown that long would never be answered again. So a copy only waits
//! for the answer of the try that is in hand, in place of any earlier copy. See journal/bugs/N690-N691-a-long-queue-was-never-answered.md.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use futures::channel::oneshot;
use larkfs_meta::Redirect;

/// The latest copy.
type Listener<T> = Option<oneshot::Sender<Result<T, Redirect>>>;

pub(crate) struct Copies<K, T>(RefCell<BTreeMap<K, Listener<T>>>);

/// The try that does the work.
pub(crate) struct FirstTry<'a, K: Ord, T> {
    copies: &'a Copies<K, T>,
    /// Until it is closed.
    key: Cell<Option<K>>,
    listener: Cell<Listener<T>>,
}

impl<K, T> Default for Copies<K, T> {
    fn default() -> Self {
        Copies(RefCell::default())
    }
}

impl<K: Ord + Clone, T: Clone> Copies<K, T> {
    /// Answers by `work`, unless an earlier try with this `key` is still open. Without a key, every try is worked on.
    pub async fn answer(
        &self,
        key: Option<K>,
        work: impl AsyncFnOnce(&FirstTry<'_, K, T>) -> Result<T, Redirect>,
    ) -> Result<T, Redirect> {
        if let Some(answer) = key.clone().and_then(|key| self.listen(key)) {
            // If anybody still waits for a copy that has been replaced, they ask again.
            return answer.await.unwrap_or(Err(Redirect::NotManager { hint: None }));
        }
        let first = FirstTry { copies: self, key: key.into(), listener: Cell::default() };
        let answer = work(&first).await;
        first.close();
        let _it_may_have_gone = first.listener.take().map(|listener| listener.send(answer.clone()));
        answer
    }

    /// `None` for a first try, which is then open.
    fn listen(&self, key: K) -> Option<oneshot::Receiver<Result<T, Redirect>>> {
        match self.0.borrow_mut().entry(key) {
            Entry::Vacant(place) => {
                place.insert(None);
                None
            }
            Entry::Occupied(mut first) => {
                let (listener, answer) = oneshot::channel();
                first.insert(Some(listener));
                Some(answer)
            }
        }
    }
}

impl<K: Ord, T> FirstTry<'_, K, T> {
    /// Comes before any fact of the answer is read or token granted, since those are good only for calls that began earlier.
    pub fn close(&self) {
        if let Some(key) = self.key.take() {
            self.listener.set(self.copies.0.borrow_mut().remove(&key).flatten());
        }
    }
}

impl<K: Ord, T> Drop for FirstTry<'_, K, T> {
    fn drop(&mut self) {
        self.close();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_the_latest_copy_that_came_before_the_close_shares_the_answer() {
        let (copies, (end_queue, queue), (end_read, read)) =
            (Copies::default(), oneshot::channel::<()>(), oneshot::channel::<()>());
        let copy = || copies.answer(Some(1), async |_| Ok("its own"));
        let mut first = pin!(copies.answer(Some(1), async |first| {
            queue.await.unwrap();
            first.close();
            read.await.unwrap();
            Ok("shared")
        }));
        let (mut replaced, mut latest) = (pin!(copy()), pin!(copy()));
        assert_eq!([(&mut first).now_or_never(), (&mut replaced).now_or_never()], [None, None]);
        assert_eq!((&mut latest).now_or_never(), None);
        assert_eq!(replaced.now_or_never(), Some(Err(Redirect::NotManager { hint: None })));
        end_queue.send(()).unwrap();
        assert_eq!([(&mut first).now_or_never(), copy().now_or_never()], [None, Some(Ok("its own"))]);
        end_read.send(()).unwrap();
        assert_eq!([first.now_or_never(), latest.now_or_never()], [Some(Ok("shared")), Some(Ok("shared"))]);
    }
}
