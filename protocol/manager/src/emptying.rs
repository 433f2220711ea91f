//! Recalling ahead of a program that is emptying a directory.
//!
//! Each removal must first recall its file from the nodes that have cached it, which adds a round trip to every file of
//! an `rm -r`. Such a program goes through the names in order, so one recall can cover the next several. A wrong guess
//! only makes those nodes ask again.

use std::cell::RefCell;
use std::rc::Rc;

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Entry, Name, Token};

use crate::Manager;

const NAMES_AHEAD_MAX: usize = 64;

/// The last name in the shard that was removed while it was its directory's first, and that others had cached.
#[derive(Default)]
pub(crate) struct Emptying(RefCell<Option<(Ino, Name)>>);

impl Manager {
    /// Before `name` is removed. It acts when two first names of a directory go one after the other.
    pub(crate) async fn recall_ahead(self: &Rc<Self>, dir: Ino, name: &Name, entry: Entry, remover: LeaseId) {
        let others_holding = |tokens: &[Token]| {
            let mut holders = self.tokens.borrow().holders(tokens);
            holders.remove(&remover);
            holders
        };
        if others_holding(&[Token::Inode(entry.ino)]).is_empty() {
            return;
        }
        let names = self.tip(|state| state.entries(dir, None, 1 + NAMES_AHEAD_MAX)).await.unwrap_or_default();
        let Some((_, ahead)) = names.split_first().filter(|((first, _), _)| first == name) else { return };
        let last = self.emptying.0.replace(Some((dir, name.clone())));
        if last.is_some_and(|(last_dir, last_name)| last_dir == dir && last_name < *name) {
            let tokens = ahead
                .iter()
                .flat_map(|(name, entry)| [Token::Name(dir, name.clone()), Token::Inode(entry.ino)]);
            let (manager, holders) = (self.clone(), others_holding(&Vec::from_iter(tokens)));
            self.spawn(async move { manager.recall(holders).await });
        }
    }
}
