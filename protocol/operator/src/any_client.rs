//! A node runs one of two clients, depending on its mount. This is the little that the rest of the node asks of it.

use std::path::PathBuf;
use std::time::Duration;

use larkfs_base::{Ino, Instant};
use larkfs_host::Host;
use larkfs_meta::{Attr, NewInode, Refusal};

#[derive(Clone)]
pub enum AnyClient {
    Old(larkfs_client::Client),
    New(larkfs_fs::Client),
}

/// Evaluates `$body` with `$client` bound to the client, and `$api` to its crate.
macro_rules! with {
    ($any:expr, |$client:ident $(, $api:ident)?| $body:expr) => {
        match $any {
            AnyClient::Old($client) => {
                $(use larkfs_client as $api;)?
                $body
            }
            AnyClient::New($client) => {
                $(use larkfs_fs as $api;)?
                $body
            }
        }
    };
}

impl AnyClient {
    pub async fn flush_all(&self) -> Result<(), Box<dyn std::error::Error>> {
        with!(self, |client| Ok(client.flush_all().await?))
    }

    pub fn last_saved(&self) -> Instant {
        with!(self, |client| client.last_saved())
    }

    pub fn may_have_unsaved(&self) -> bool {
        with!(self, |client| client.may_have_unsaved())
    }

    pub async fn leave(&self, is_kernel_empty: bool) {
        match self {
            AnyClient::Old(client) => client.leave().await,
            AnyClient::New(client) => client.leave(is_kernel_empty).await,
        }
    }

    pub(crate) fn busiest_files(&self, limit: usize) -> Vec<(Ino, u64)> {
        with!(self, |client| client.busiest_files(limit))
    }

    pub(crate) fn traffic(&self) -> Option<&larkfs_fs::Traffic> {
        if let AnyClient::New(client) = self { Some(client.traffic()) } else { None }
    }

    pub(crate) fn remembered_path(&self, ino: Ino) -> Option<PathBuf> {
        with!(self, |client| client.remembered_path(ino))
    }

    /// Whatever has this name in the root directory, after making `inode` there if nothing did.
    pub(crate) async fn find_or_make(&self, name: &[u8], inode: NewInode) -> Result<Option<Attr>, Refusal> {
        let find = async || match self {
            AnyClient::Old(client) => match client.lookup(Ino::ROOT, name).await {
                Ok(larkfs_client::Lookup::Found(found)) => Some(found.stat.attr),
                _ => None,
            },
            AnyClient::New(client) => client.lookup(Ino::ROOT, name).await.ok().flatten(),
        };
        with!(self, |client, api| {
            if find().await.is_none()
                && let Err(api::Error::NoSpace) = client.make(Ino::ROOT, name, inode).await
            {
                return Err(Refusal::NoSpace);
            }
            Ok(find().await)
        })
    }

    /// Reads up to `len` bytes from the first data at or after `offset`. Returns where they begin, and their number.
    pub(crate) async fn read_next_data(
        &self,
        host: &Host,
        (ino, offset, len): (Ino, u64, usize),
        limit: Duration,
    ) -> Option<(u64, u64)> {
        with!(self, |client, api| {
            let handle = host.timeout(limit, client.open(ino, api::Access::Read)).await.ok()?.ok()?;
            let read = async {
                match client.seek(handle, offset, api::Seek::Data).await {
                    Err(api::Error::PastEnd) => Ok((offset, 0)),
                    Err(error) => Err(error),
                    Ok(start) => Ok((start, client.read(handle, start, len).await?.len() as u64)),
                }
            };
            let read = host.timeout(limit, read).await;
            client.release(handle);
            read.ok()?.ok()
        })
    }
}
