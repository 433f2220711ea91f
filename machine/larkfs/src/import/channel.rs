//! How an import sends batches to its node: one at a time on each connection, which only root and the node's user can open.

use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::mpsc;
use std::thread;

use anyhow::Result;
use larkfs_base::SEGMENT_BYTES_MAX;
use larkfs_import::{ImportError, Importer, Install};
use larkfs_meta::Attr;
use larkfs_runtime::Baton;

use crate::control;
use crate::history_channel::{read_frame, write_frame};

type Outcome = Result<Option<Attr>, ImportError>;

/// The node's end. A batch that has arrived is followed to its end, even if the command hangs up.
pub fn serve(stream: UnixStream, baton: Baton<Option<Importer>>) {
    let converse = move || -> io::Result<()> {
        stream.set_read_timeout(None)?;
        let mut reader = BufReader::new(&stream);
        loop {
            let (batch, (answer, answered)) = (read_frame(&mut reader, SEGMENT_BYTES_MAX)?, mpsc::channel());
            baton.enter(|importer, host| {
                if let Some(importer) = importer.clone() {
                    host.spawn(async move { _ = answer.send(importer.install(batch).await) });
                }
            });
            write_frame(&stream, &answered.recv().map_err(io::Error::other)?)?;
        }
    };
    let _or_the_command_fails = thread::Builder::new().name("import".into()).spawn(converse);
}

/// The command's end.
pub struct Channel(UnixStream);

impl Channel {
    pub fn open(place: &Path) -> Result<Channel> {
        let ((), stream) = control::ask_and_keep_open(place, &control::Request::Import)?;
        // The node may be waiting for its cluster.
        stream.set_read_timeout(None)?;
        Ok(Channel(stream))
    }

    pub fn install(&self, batch: &Install) -> Result<Option<Attr>> {
        let outcome =
            write_frame(&self.0, batch).and_then(|()| read_frame::<Outcome>(&mut &self.0, SEGMENT_BYTES_MAX));
        Ok(outcome.map_err(|_| larkfs_history::Error::NodeGone)??)
    }
}
