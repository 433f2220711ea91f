//! Repairing a directory that another node has removed.
//!
//! A removed directory keeps its last parent, for `..`. If this node has missed a move before the removal, the kernel has
//! another parent, and no real name is left whose lookup could move the directory. So the guard looks up a placeholder
//! in the last parent: a name that is too long to be real, and that leads to the directory just once.

use std::rc::Rc;

use larkfs_base::{Bytes, Ino};
use larkfs_client::Name;
use rustix::io::Errno;

use super::table::State;
use super::{Location, Tree};

impl Tree {
    /// Returns whether the kernel has a directory that is about to be deleted. It then stays until the kernel forgets it,
    /// which the kernel does once it knows of the removal and no program is inside.
    pub fn keep_removed(self: &Rc<Self>, ino: Ino) -> bool {
        let mut table = self.table.borrow_mut();
        let Some(directory) = table.get_mut(ino) else { return false };
        directory.kept_open.get_or_insert_with(|| Box::new(self.client.keep_open(ino)));
        let is_news = directory.state == State::Placed;
        drop(table);
        // The question is repeated every second.
        if is_news && self.has_room_for_repair() {
            self.suspect(ino, None);
        }
        true
    }

    /// The removed directory that the guard's lookup of this name should find, if the name is a placeholder.
    pub fn take_placeholder(&self, location: &Location) -> Option<Ino> {
        self.placeholders.borrow_mut().remove(location)
    }

    /// Counts the answer that gives the kernel a removed directory under its placeholder.
    pub fn give_placeholder(&self, ino: Ino, location: &Location) {
        self.table.borrow_mut().add_reference(ino, location);
    }

    /// Leaves the directory where it is if its last parent has been removed too. Walks from it then get `ESTALE`.
    pub(super) async fn move_to_last_parent(self: &Rc<Self>, ino: Ino) -> Result<(), Errno> {
        let Ok(stat) = self.client.getattr(ino).await else { return Ok(()) };
        let parent = stat.attr.parent;
        if !self.has_wrong_parent(&stat.attr) || parent != Ino::ROOT && self.locate(parent).await.is_none() {
            return Ok(());
        }
        let name = Bytes::from(format!("{:0digits$}", ino.0, digits = Name::BYTES_MAX + 1));
        let location = Location { parent, name };
        self.suspect(ino, None);
        self.await_answers(ino).await;
        self.placeholders.borrow_mut().insert(location.clone(), ino);
        let walked = self.walk_to(&location).await;
        self.take_placeholder(&location);
        walked.inspect(|()| self.table.borrow_mut().relocate(ino, &location))
    }

    /// Looking up the old name of a removed directory makes `getcwd` fail there, as it does on a local disk.
    pub(super) async fn unname_removed(&self, ino: Ino) {
        let Some(location) = self.table.borrow().get(ino).map(|it| it.location.clone()) else { return };
        self.await_answers(ino).await;
        let _name_is_gone = match self.can_start_anywhere {
            // The parent may have been removed too.
            true => self.guard.walk(location.parent, vec![location.name]).await,
            false => self.walk_to(&location).await,
        };
        let mut table = self.table.borrow_mut();
        table.unname(ino);
        if let Some(directory) = table.get_mut(ino) {
            directory.state = State::Removed;
        }
    }
}
