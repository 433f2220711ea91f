//! The file system as calls. FUSE and the simulator both sit on this.
//!
//! Any call may be dropped at any `await`: a change is then made whole or not at all. Permissions
//! are the caller's to check.
//!
//! | File | Mechanism |
//! |---|---|
//! | `calls` | asking managers, and which answers may be believed |
//! | `tokens`, `facts`, `recall` | keeping what they said, and letting go of it |
//! | `kernel`, `pages`, `growth` | the same for the kernel's caches |
//! | `files`, `read`, `readdir`, `foresight` | opening, reading and listing, and guessing what comes next |
//! | `buffer`, `write` | from `write` to a commit |
//! | `changes`, `locks` | names, attributes and locks |

mod buffer;
mod calls;
mod changes;
mod error;
mod facts;
mod files;
mod foresight;
mod growth;
mod homes;
mod kernel;
mod locks;
mod pages;
mod read;
mod readdir;
mod recall;
mod tokens;
mod traffic;
mod types;
mod write;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

pub use error::{Error, Result};
pub use kernel::{Forgetting, Kernel, NoKernel};
use larkfs_base::{Ino, LeaseId, ShardId};
use larkfs_cache::Cache;
use larkfs_host::{Budget, Host, Signal};
use larkfs_log::Log;
use larkfs_map::View;
pub use larkfs_meta::{
    Attr, Entry, Kind, Lock, LockFamily, LockOwner, Name, NewInode, Refusal, SetAttr, XattrMode, Xattrs,
};
use larkfs_meta::{Router, Token};
pub use types::{Access, Allocate, DirEntry, Handle, Lookup, Named, Place, Seek, Stat, Usage};

#[derive(Clone)]
pub struct Client(Rc<Shared>);

struct Shared {
    view: View,
    log: Log,
    cache: Cache,
    kernel: Rc<dyn Kernel>,

    router: Router,
    /// See [`larkfs_meta::ChangeId::run`].
    run: OnceCell<u64>,
    shards: RefCell<BTreeMap<ShardId, calls::Dealings>>,
    left_roll: Signal,
    /// Questions in flight, by the token that would answer them.
    asking: RefCell<BTreeMap<Token, Rc<Signal>>>,

    /// The lease under which `tokens` and the files' locks are held.
    lease: Cell<Option<LeaseId>>,
    tokens: RefCell<tokens::Tokens>,
    unforgotten: recall::Unforgotten,
    foresight: RefCell<foresight::Foresight>,
    sweeping: Cell<bool>,
    homes: Cell<homes::Homes>,

    files: Rc<RefCell<files::Files>>,
    created: Signal,
    dirs: RefCell<BTreeMap<Handle, Rc<RefCell<readdir::OpenDir>>>>,

    dirty: Budget,
    /// Those that have a task committing their writes.
    dirty_files: RefCell<BTreeSet<Ino>>,
    writers_waiting: Cell<usize>,

    traffic: RefCell<traffic::Traffic>,
}

impl Client {
    pub fn start(view: &View, log: &Log, cache: &Cache, kernel: Rc<dyn Kernel>) -> Client {
        let client = Client(Rc::new(Shared {
            view: view.clone(),
            log: log.clone(),
            cache: cache.clone(),
            kernel,
            router: Router::new(view),
            run: OnceCell::new(),
            shards: RefCell::default(),
            left_roll: Signal::default(),
            asking: RefCell::default(),
            lease: Cell::new(None),
            tokens: RefCell::default(),
            unforgotten: Default::default(),
            foresight: RefCell::default(),
            sweeping: Cell::new(false),
            homes: Cell::default(),
            files: Rc::default(),
            created: Signal::default(),
            dirs: RefCell::default(),
            dirty: Budget::new(write::DIRTY_BYTES_MAX),
            dirty_files: RefCell::default(),
            writers_waiting: Cell::new(0),
            traffic: RefCell::default(),
        }));
        let (holder, opener) = (client.clone(), client.clone());
        view.rpc().serve(move |_, recall| holder.clone().answer_recall(recall));
        view.rpc().serve(move |_, which| opener.clone().answer_which_open(which));
        view.host().spawn(client.clone().watch_lease());
        client
    }

    pub fn statfs(&self) -> Usage {
        let space = self.0.log.space();
        Usage { total_bytes: space.total_bytes, free_bytes: space.free_bytes }
    }

    fn host(&self) -> &Host {
        self.0.view.host()
    }
}
