//! The name under which each directory shows its history.
//!
//! No node of this release lets a program make it, but earlier ones did. Whatever is stored under it would pass for the
//! history, so the first lookup or listing that meets it gives it another name.

use larkfs_base::{Bytes, Ino};
use larkfs_fs::{Client, DirEntry, Error, Kind, Name, Refusal, Renaming};

use crate::error::Result;

/// Whether a lookup of `name` may show what it has found. If not, that has been given another name.
pub(crate) async fn may_show(client: &Client, dir: Ino, name: &Name, found: Ino, kind: Kind) -> Result<bool> {
    if name.as_bytes() != Name::HISTORY {
        return Ok(true);
    }
    match Box::pin(move_aside(client, dir, found)).await {
        Ok(_) => Ok(false),
        // One that may lack writes gets no new name until it has been accepted, so it must stay within reach.
        Err(_) if kind == Kind::File => Ok(true),
        Err(error) => Err(error),
    }
}

/// Returns what to list in place of each of these entries.
pub(crate) async fn relabelling(
    client: &Client,
    dir: Option<Ino>,
    entries: &[DirEntry],
) -> impl Fn(DirEntry) -> DirEntry + use<> {
    let new_name = match dir.zip(entries.iter().find(|it| it.name == Name::HISTORY)) {
        Some((dir, listed)) => Box::pin(move_aside(client, dir, listed.entry.ino)).await.ok(),
        None => None,
    };
    move |listed| match &new_name {
        Some(name) if listed.name == Name::HISTORY => DirEntry { name: name.clone(), ..listed },
        _ => listed,
    }
}

/// All nodes choose the same name. It sorts before the old one, so a listing that is under way does not meet it again.
async fn move_aside(client: &Client, dir: Ino, impostor: Ino) -> Result<Bytes> {
    let mut name = format!(".former-snapshot-{}", impostor.number());
    loop {
        match client.rename(dir, Name::HISTORY, dir, name.as_bytes(), Renaming::default()).await {
            Err(Error::Refused(Refusal::Exists)) => name.push('~'),
            Ok(_) | Err(Error::Refused(Refusal::NotFound)) => return Ok(name.into()),
            Err(error) => return Err(error.into()),
        }
    }
}
