//! The ways in which programs save a file. The mix is taken from traces of Blender, USD, OpenImageIO and ffmpeg.

use std::fs::{File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};

use crate::Result;
use crate::client::{CALL_BYTES, Client, close};

const KIB: usize = 1024;
const HEADER_BYTES: usize = 16;

/// How one program saves.
#[derive(Clone, Copy, Debug)]
pub struct Saving {
    /// The name under which its saves are timed. They all begin with "save".
    pub task: &'static str,
    /// Each write call has a random size between these two.
    pub call_bytes: (usize, usize),
    /// The file is made of sections of this size. Each has a header, which is filled in after its body.
    pub section_bytes: Option<usize>,
    /// It writes a temporary file and renames that, instead of opening the old file.
    pub renames: bool,
    /// It opens the file for reading too.
    pub reads: bool,
    pub truncates: bool,
    /// It sets the file's mode before closing it.
    pub sets_mode: bool,
    pub syncs: bool,
}

impl Saving {
    /// Large calls over the old file and an `fsync`, as a copying tool would.
    pub const PLAIN: Saving = Saving {
        task: "save",
        call_bytes: (CALL_BYTES, CALL_BYTES),
        section_bytes: None,
        renames: false,
        reads: false,
        truncates: true,
        sets_mode: false,
        syncs: true,
    };

    /// Programs that save scenes write a temporary file, set its mode, close it and rename it. None calls `fsync`.
    const SCENE: Saving = Saving { renames: true, sets_mode: true, syncs: false, ..Saving::PLAIN };

    /// A binary scene, a text scene through stdio, a text layer, and an image whose header is written last.
    pub const MIX: [Saving; 4] = [
        Saving { task: "save, 1 MiB calls", ..Saving::SCENE },
        Saving { task: "save, 8 KiB calls", call_bytes: (8 * KIB, 8 * KIB), ..Saving::SCENE },
        Saving { task: "save, 4 KiB calls", call_bytes: (4 * KIB, 4 * KIB), reads: true, ..Saving::SCENE },
        Saving {
            task: "save, 4-13 KB, patched",
            call_bytes: (4000, 13_000),
            section_bytes: Some(usize::MAX),
            reads: true,
            syncs: false,
            ..Saving::PLAIN
        },
    ];

    pub fn save(self, client: &Client, name: &str, bytes: &[u8]) -> Result<()> {
        if !self.renames {
            return self.write_file(client, name, bytes);
        }
        let draft = format!("{name}.tmp");
        self.write_file(client, &draft, bytes)?;
        client.rename(&draft, name)
    }

    fn write_file(self, client: &Client, name: &str, bytes: &[u8]) -> Result<()> {
        let path = client.dir.join(name);
        let create =
            || File::options().read(self.reads).write(true).create(true).truncate(self.truncates).open(&path);
        let file = client.call("create", &path, create)?;
        let write = |mut bytes: &[u8], mut at: u64| {
            while !bytes.is_empty() {
                let piece;
                (piece, bytes) =
                    bytes.split_at(bytes.len().min(fastrand::usize(self.call_bytes.0..=self.call_bytes.1)));
                client.call("write", &path, || file.write_all_at(piece, at))?;
                at += piece.len() as u64;
            }
            Ok(())
        };
        match self.section_bytes {
            None => write(bytes, 0)?,
            Some(size) => {
                for (number, section) in bytes.chunks(size).enumerate() {
                    let (at, (header, body)) =
                        ((number * size) as u64, section.split_at(HEADER_BYTES.min(section.len())));
                    write(&[0; HEADER_BYTES][..header.len()], at)?;
                    write(body, at + header.len() as u64)?;
                    write(header, at)?;
                }
            }
        }
        if self.sets_mode {
            client.call("chmod", &path, || file.set_permissions(Permissions::from_mode(0o664)))?;
        }
        if self.syncs {
            client.call("fsync", &path, || file.sync_all())?;
        }
        client.call("close", &path, || close(file))
    }
}
