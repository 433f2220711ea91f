//! A node that has met another history of its cluster, and waits for an operator to choose between the two.
//!
//! Either may have the only copy of some saves, so the node gives up nothing, and does not end. One that is running begins
//! again in a new process, and waits there. See journal/two-histories.md.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_host::rpc::{CallError, Method, Peer, Request, Rpc, Service};
use larkfs_host::{Host, Signal};
use serde::{Deserialize, Serialize};

use crate::sealed_file;

const NOTE: &str = "other-history";
const NOTING_TIME_MAX: Duration = Duration::from_secs(2);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(2);

/// Why a node needs an operator. It is shown as what the operator can do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Plight {
    #[error(
        "the others were started from old disks, and have forgotten changes that this disk has. It is left as it is, and \
         this node waits until it is restarted. To follow the restored cluster, stop this node, move its data directory \
         away, and give it the backup that the others got, or an empty directory. To go back to this disk's history \
         instead, run `larkfs accept-loss --keep NODE` with this node's name: that gives up what was saved since the \
         restore. See \"Two histories\" in the recovery guide"
    )]
    LaterDisk,
    #[error(
        "the council was founded anew without this disk, which has later changes. It is left as it is. If this node has \
         met a trial of the backups, stop that and restart this node. Otherwise run `larkfs accept-loss --yes` with its \
         data directory: it then joins and brings the contents of files, but gives up its later names and changes"
    )]
    EarlierEra,
    #[error(
        "this disk has run in a cluster that was started from old disks, while others had later ones. It is left as it \
         is. If the cluster was restored on purpose, switch off the machines with later disks, and restart this node: \
         that keeps all that was saved since the restore. `larkfs accept-loss --yes` would give that up, and so would an \
         empty data directory. If it was not, see \"Two histories\" in the recovery guide"
    )]
    RolledBack,
    #[error(
        "`larkfs accept-loss` was run on both sides of a broken network, and the other side has kept more nodes. This \
         disk is left as it is. To copy out what was saved on this side, cut it off from the other again and restart its \
         nodes. To give that up and make one cluster, run `larkfs accept-loss` on the other side"
    )]
    Outranked,
    /// The node itself works.
    #[error(
        "the metadata that this node has set aside has changes that the cluster has forgotten, and is kept. To give them \
         up, run `larkfs accept-loss --yes` on this machine. To go back to them, add `--keep NODE` with this node's name: \
         that gives up what was saved since the restore"
    )]
    KeptAside,
}

impl Plight {
    /// Whether the cluster goes on as if the node were off. It takes part in no founding, unless an operator chooses a history.
    pub(crate) fn is_left_behind(self) -> bool {
        matches!(self, Plight::LaterDisk | Plight::EarlierEra)
    }

    /// Whether the operator's word is enough for the disk to go on in the other history. For the rest, that history may
    /// have given the node's number to another.
    pub fn can_yield(self) -> bool {
        matches!(self, Plight::EarlierEra | Plight::KeptAside)
    }
}

/// A node asks only itself.
#[derive(Serialize, Deserialize)]
struct AskPlight {
    yields: bool,
}

impl Request for AskPlight {
    const METHOD: Method = Method(Service::Council, 30);
    type Reply = Option<Plight>;
}

/// What this node needs an operator for. If it `yields`, and [can](Plight::can_yield), it then gives up its own history.
pub async fn plight(rpc: &Rpc, yields: bool) -> Result<Option<Plight>, CallError> {
    rpc.call(Peer::Address(rpc.address()), &AskPlight { yields }, ANSWER_TIME_MAX).await
}

#[derive(Default)]
pub struct Impasse {
    plight: Cell<Option<Plight>>,
    has_yielded: Cell<bool>,
    yielded: Signal,
}

impl Impasse {
    pub fn serve(rpc: &Rpc) -> Rc<Impasse> {
        let (impasse, own_address) = (Rc::new(Impasse::default()), rpc.address());
        let asked = impasse.clone();
        rpc.serve(move |caller, AskPlight { yields }| {
            let plight = asked.plight.get();
            if yields && caller.address == own_address && plight.is_some_and(Plight::can_yield) {
                asked.plight.set(None);
                asked.has_yielded.set(true);
                asked.yielded.notify();
            }
            std::future::ready(plight)
        });
        impasse
    }

    pub fn plight(&self) -> Option<Plight> {
        self.plight.get()
    }

    /// Whether an operator has given up this disk's own history, since the process began.
    pub fn has_yielded(&self) -> bool {
        self.has_yielded.get()
    }

    /// Returns only if the plight [can yield](Plight::can_yield), and an operator has said so.
    pub async fn wait(&self, plight: Plight) {
        tracing::error!("{plight}");
        self.plight.set(Some(plight));
        self.yielded.wait_until(|| self.plight.get().is_none()).await;
        tracing::warn!("an operator has given up the changes that only this disk had");
    }
}

/// For a running node whose disk is later than the others'. Its next start might not be told so, and would only meet the
/// same again. So it leaves a note.
pub async fn restart_and_wait(rpc: &Rpc) {
    let host = rpc.host();
    rpc.stop_serving(Service::Replica);
    if !matches!(host.timeout(NOTING_TIME_MAX, sealed_file::write(host, NOTE, &())).await, Ok(Ok(()))) {
        tracing::warn!("cannot note why this node restarts");
    }
    host.machine()
        .restart("the others were started from old disks, and have forgotten changes that this disk has");
}

/// Whether the last process has left a note. It holds for one start, since an operator who restarts a node wants it to try again.
pub async fn take_note(host: &Host) -> bool {
    sealed_file::read::<()>(host, NOTE).await.is_some() && sealed_file::remove(host, NOTE).await.is_ok()
}
