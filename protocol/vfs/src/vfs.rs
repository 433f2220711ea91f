//! What all requests share.

use std::rc::Rc;

use larkfs_fs::{Client, NoKernel};
use larkfs_host::Host;
use larkfs_map::View;

use crate::handles::Handles;
use crate::kernel::Kernel;
use crate::lapses::Lapses;
use crate::types::{OpenHandle, Origin};

/// The file system, as one kernel sees it.
pub struct Vfs {
    pub(crate) host: Host,
    pub(crate) client: Client,
    pub(crate) kernel: Rc<dyn Kernel>,
    pub(crate) lapses: Lapses,
    pub(crate) handles: Handles,
}

impl Vfs {
    /// `start_client` is given what the client must tell of recalls. `inherited` has the handles that are open on a
    /// connection which an earlier process has served, and is `None` for a new connection.
    pub fn start(
        view: &View,
        kernel: Rc<dyn Kernel>,
        inherited: Option<Vec<OpenHandle>>,
        start_client: impl FnOnce(Rc<dyn larkfs_fs::Kernel>) -> Client,
    ) -> Rc<Vfs> {
        let client = start_client(Rc::new(NoKernel));
        let handles = Handles::new(&client, inherited.as_deref().unwrap_or_default());
        Rc::new(Vfs { host: view.host().clone(), client, kernel, lapses: Lapses::new(view), handles })
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The client through which a change must go, so that its manager can check the caller's right to it.
    pub(crate) fn client_for(&self, origin: Origin) -> Client {
        self.client.on_behalf_of(self.kernel.caller(origin))
    }
}
