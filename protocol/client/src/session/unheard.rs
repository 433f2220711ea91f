//! Changes that take effect although their caller hears no answer, because it has been killed.
//!
//! A manager sends no notice to the node that has made a change, since that node's kernel takes the new size and owner
//! from the answer. Where there is no answer, the node sends the notices itself.

use larkfs_base::Ino;
use scopeguard::ScopeGuard;

use super::Session;

impl Session {
    /// Brings the kernel's size and owner of an inode up to date, in the background.
    pub fn make_up_for_answer(&self, ino: Ino) {
        let session = self.by(None);
        self.host().spawn(async move {
            let _file_may_be_gone = session.follow_size(ino).await;
            // No notice can lower a size, but the answer to this question does.
            session.0.kernel.renew_owner(ino).await;
        });
    }

    /// Runs the `rest` of a call whose change has been made. The caller may yet be killed while that waits.
    pub async fn finish_change<T>(&self, ino: Ino, rest: impl Future<Output = T>) -> T {
        let unheard = scopeguard::guard((), |()| self.make_up_for_answer(ino));
        let answer = rest.await;
        ScopeGuard::into_inner(unheard);
        answer
    }
}
