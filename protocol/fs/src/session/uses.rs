//! When this node last read a file. Another node's save must bear a later time than any read of the version before it.
//!
//! A writer's token ends all that others have cached, so every later use begins with a query. That shows the manager a
//! look, but not whether the file's bytes are then read. This node tells it so as the token goes.

use larkfs_base::Ino;
use larkfs_meta::{LastUse, Serial, Token};

use super::Session;

impl Session {
    pub fn note_read(&self, ino: Ino) {
        self.0.reads.borrow_mut().insert(ino, self.host().wall_clock());
    }

    /// What a manager is told with a token that it has recalled.
    pub(super) fn spent(&self, token: &Token) -> Option<Token> {
        let Token::Inode(ino) = *token else { return None };
        let read = self.0.reads.borrow().get(&ino).unwrap_or_default();
        Some(Token::Spent(ino, LastUse { looked: read, read }))
    }

    /// Nobody will ask about these files again.
    pub(super) fn add_last_reads(&self, surrendered: &mut Vec<(Token, Serial)>) {
        let were_read =
            surrendered.iter().filter(|(token, _)| self.0.reads.borrow().get(&token.ino()).is_some());
        let spent =
            were_read.filter_map(|(token, serial)| Some((self.spent(&Token::Inode(token.ino()))?, *serial)));
        surrendered.extend(Vec::from_iter(spent));
    }
}
