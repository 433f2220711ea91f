//! Knowing the copy of a file that may lack writes by its bytes (see `changes/copies.rs`).

use larkfs_base::{Ino, MIB};
use larkfs_meta::{Attr, Kind};

use super::Client;
use crate::{Access, Error, Result};

const STEP_BYTES: usize = MIB;

impl Client {
    /// For a `file` that is to get the name that `part` has been refused. An empty one is as likely to be anything else.
    pub(super) async fn check_is_no_copy_of(&self, part: Ino, file: &Attr) -> Result<()> {
        let is_alike =
            |it: Attr| it.nlink > 0 && it.ino != file.ino && (it.kind, it.size) == (file.kind, file.size);
        let is_copy = file.kind == Kind::File
            && file.size > 0
            && self.getattr(part).await.is_ok_and(is_alike)
            && self.have_same_bytes([part, file.ino], file.size).await == Ok(true);
        if is_copy { Err(Error::WritesLost) } else { Ok(()) }
    }

    async fn have_same_bytes(&self, [one, other]: [Ino; 2], size: u64) -> Result<bool> {
        let own = Client { parts: self.parts.clone(), user: None, caller: None };
        let open = async |ino| {
            Ok::<_, Error>(scopeguard::guard(own.open(ino, Access::Read).await?, |it| own.release(it)))
        };
        let (one, other) = (open(one).await?, open(other).await?);
        for offset in (0..size).step_by(STEP_BYTES) {
            let read =
                async |handle| own.read_in_parts(handle, offset, STEP_BYTES).await.map(|it| it.to_bytes());
            if read(*one).await? != read(*other).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
