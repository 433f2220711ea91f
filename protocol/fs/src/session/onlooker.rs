//! Giving back a file's tokens when it is closed, if that of its name was withheld.
//!
//! Its manager expects another node to replace such a file soon. That would have to wait for this node, if it died.

use larkfs_base::Ino;
use larkfs_meta::{Answer, Fact, Found, Kind, Token};

use super::Session;

const WITHHELD_FILES_MAX: usize = 1024;

impl Session {
    /// For the answer to a lookup.
    pub(super) fn note_withheld(&self, answer: &Answer<Found>) {
        let [Fact::Name { dir, name, .. }, Fact::Inode(view), ..] = &answer.facts[..] else { return };
        let (ino, mut withheld) = (view.attr.ino, self.0.withheld_files.borrow_mut());
        if view.attr.kind != Kind::File || answer.tokens.contains(&Token::Name(*dir, name.clone())) {
            withheld.remove(&ino);
            return;
        }
        if withheld.len() >= WITHHELD_FILES_MAX {
            withheld.clear();
        }
        withheld.insert(ino);
    }

    pub fn note_released(&self, ino: Ino) {
        if !self.0.files.may_have_pages(ino) && self.0.withheld_files.borrow_mut().remove(&ino) {
            let (session, tokens) =
                (self.clone(), vec![Token::Inode(ino), Token::Map(ino), Token::Size(ino)]);
            self.host().spawn(async move { session.give_back_in_steps(tokens).await });
        }
    }
}
