//! What the keeper needs for a lapse, and a restarted node in order to go on. Notes are in memory that outlives the node.

use std::fmt::{self, Debug, Formatter};
use std::ops::Range;
use std::rc::Rc;

use larkfs_fs::Name;
use serde::{Deserialize, Serialize};

use crate::ids::{Fh, Vnode};
use crate::keeper::Keeper;
use crate::takers::Taker;
use crate::types::OpenHandle;
use crate::vnodes::Place;

/// Only the build that has written one reads it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Note {
    /// Its attributes may have a timeout.
    Timed(Vnode),
    /// It is a file whose name may have a timeout.
    Named(Vnode),
    Open(OpenHandle),
    /// The open file is to be swept after all of a lower rank. One with no such note has rank 0.
    Slow(Vnode, u8),
    /// The open file has grown during the latest lapse.
    Outgrown(Vnode),
    /// A program may have it mapped for writing, and no descriptor whose `close` would wait for the save.
    Lingering(Vnode),
    /// It is open, and a mapping of it has been stored to.
    StoredTo {
        vnode: Vnode,
        is_retired: bool,
    },
    /// A part of the name that a listing's offset stands for.
    Bookmark {
        fh: Fh,
        offset: u64,
        part: u8,
        bytes: Vec<u8>,
    },
    Client(larkfs_fs::Note),
    /// This thread's write has been answered. It may yet wait for the fills of these bytes, and then raise the size.
    Written {
        vnode: Vnode,
        thread: u32,
        aim: Range<u64>,
    },
    /// Where the kernel has a directory, whose name may have a timeout too. The name is empty if it is too long.
    Directory {
        vnode: Vnode,
        parent: Vnode,
        name: Vec<u8>,
        /// It is higher for those that were found later.
        used: u64,
    },
    /// The open file's next cached write will ask for its capabilities before it touches a page.
    WillAsk(Vnode),
    /// Some of the threads that have lately opened or read the open file, and so may be holding its last page.
    Readers(Vnode, Vec<u32>),
    /// The open file's size may have fallen to this, and whoever has lowered it may yet clear the rest of that page.
    Cut(Vnode, u64),
    /// The kernel has not been given this handle yet, so it would never release it.
    Opening(Fh),
    /// The kernel's size of the open file has been between these two, and an append may still be aimed there.
    FormerEnds(Vnode, u64, u64),
    /// This thread has been refused a region of Berkeley DB.
    RefusedRegion(Vnode, u32),
    /// One of this thread's last two lookups, with the vnode that it gave and the version of that one's rights.
    LookedUp {
        thread: u32,
        /// It is higher for the later one.
        turn: u64,
        place: NotedPlace,
        given: Option<(Vnode, u64)>,
        names_version: u64,
    },
    /// The last name of this file that has had a timeout.
    Lent(Vnode, NotedPlace),
    /// A program of level 7 takes this and the next two for empty cells, so they need not wait for level 8.
    Taker(Vnode, Taker),
    /// This thread has been given another size, and is not known to have let go of the inode's lock.
    Resizer(Vnode, u32),
    /// An errand has been given this size, and has not ended.
    Refresher {
        vnode: Vnode,
        size: u64,
        thread: u32,
        process: u32,
    },
    /// Only 40c8c4e3 wrote this and the next, on a mount that no later build takes over. They keep their numbers.
    Twin {
        vnode: Vnode,
        backing: u32,
        owner: Option<Fh>,
    },
    Passed {
        fh: Fh,
        opener: u32,
        has_opened: bool,
    },
    /// From level 9. The open file's pages may still show writes that have been dropped.
    Fencing(Vnode),
    /// The directory whose quotas cover a file that is open for writing.
    Home {
        file: Vnode,
        dir: Vnode,
    },
    /// From level 9. It goes with [`Note::Outgrown`]: the kernel's size was at least this before.
    OutgrownFrom(Vnode, u64),
    /// From level 9. This handle and all later ones have been opened with [`crate::Abilities::advances_direct_files`].
    AdvancedFrom(Fh),
    /// From level 9. This thread's `rename` has had its one `ESTALE`, and its second try has yet to be let through.
    SentBack {
        thread: u32,
        from: Vnode,
        to: NotedPlace,
        was_refused: bool,
    },
}

/// A directory, and a name in it. The name is empty if it is too long.
type NotedPlace = (Vnode, Vec<u8>);

impl Place {
    const NOTED_NAME_BYTES_MAX: usize = 48;

    pub(crate) fn to_note(&self) -> NotedPlace {
        let name = Some(self.name.as_bytes()).filter(|it| it.len() <= Self::NOTED_NAME_BYTES_MAX);
        (self.dir, name.unwrap_or_default().to_vec())
    }

    /// A name that was too long comes back as another, which at worst costs a double (see `renames`).
    pub(crate) fn from_note((dir, name): NotedPlace) -> Place {
        Name::new(&name).map_or_else(|_| Place::first_in(&(dir..=dir)), |name| Place { dir, name })
    }
}

impl Note {
    pub const ENCODED_BYTES_MAX: usize = 120;
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NoteId(pub usize);

/// Erases its note when it is dropped.
pub(crate) struct Noted(Rc<dyn Keeper>, NoteId);

impl Drop for Noted {
    fn drop(&mut self) {
        self.0.erase(self.1)
    }
}

/// Something that the next process inherits, for as long as it has its note.
pub(crate) struct Heritable<T> {
    pub it: T,
    pub noted: Option<Noted>,
}

impl<T: Debug> Debug for Heritable<T> {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        self.it.fmt(out)
    }
}

#[derive(Clone)]
pub(crate) struct Notes(pub Rc<dyn Keeper>);

impl Notes {
    /// `None` if there is no room.
    pub fn write(&self, note: &Note) -> Option<Noted> {
        Some(Noted(self.0.clone(), self.0.write(note)?))
    }

    /// `None` for a new connection.
    pub fn inherited(&self) -> Option<Vec<(Note, Noted)>> {
        Some(self.0.inherited()?.into_iter().map(|(id, note)| (note, Noted(self.0.clone(), id))).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_lookup_fits_in_a_note() {
        let (most, vnode) = (u64::MAX, Vnode(u64::MAX));
        let (place, given) = ((vnode, vec![u8::MAX; Place::NOTED_NAME_BYTES_MAX]), Some((vnode, most)));
        let note = Note::LookedUp { thread: u32::MAX, turn: most, place, given, names_version: most };
        assert!(larkfs_base::codec::encode(&note).len() <= Note::ENCODED_BYTES_MAX);
    }
}
