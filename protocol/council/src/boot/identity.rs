//! The file that says whose data directory this is.
//!
//! It is replaced whole, by a rename. It holds its record twice, each time as magic, checksum, format
//! and fields, because a node that loses it loses all its fragments with it. Each record is one half of the file, fills
//! whole blocks and is read by itself, so that no bad sector takes both.

use std::io;
use std::net::SocketAddr;

use larkfs_base::codec::Malformed;
use larkfs_base::{ClusterId, DiskFormat, Level, ReplicaId, codec};
use larkfs_host::disk::{Disk, read_with_retries};
use larkfs_host::{Host, Lane};
use serde::{Deserialize, Serialize};

use crate::JoinError;
use crate::contacts::AddressBook;

const FILE: &str = "identity";
const DRAFT_FILE: &str = "identity.new";
const MAGIC: [u8; 8] = *b"larkfsID";
const BLOCK_BYTES: usize = 4096;
const FILE_BYTES_MAX: u64 = 16 << 20;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub cluster: ClusterId,
    pub replica: ReplicaId,
    /// Of the council that began this incarnation.
    pub era: u64,
    /// The version of the map that began this incarnation.
    pub since: u64,
    pub phase: Phase,
    pub book: AddressBook,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The council's first state may not be on the disk yet.
    Founding,
    Member,
    /// Whatever Raft state is on the disk must be set aside, and never vote again.
    Erased,
}

impl Identity {
    /// `None` for an empty directory. It changes nothing, except to mend a bad sector, and to shut out a release that this
    /// one no longer speaks to.
    pub async fn read(host: &Host) -> Result<Option<Identity>, JoinError> {
        let disk = host.machine().disk();
        let read = move || Identity::read_from(&*disk).inspect(|_| _ = RawIdentity::mend(&*disk));
        let found = host.blocking(Lane::Upkeep, read).await?;
        let Some((identity, format)) = found else { return Ok(None) };
        if format.level() < Level::OLDEST_SPOKEN {
            identity.write(host).await?;
        }
        Ok(Some(identity))
    }

    fn read_from(disk: &dyn Disk) -> Result<Option<(Identity, DiskFormat)>, JoinError> {
        RawIdentity::read(disk)?.map(|raw| Ok((raw.decode()?, raw.format))).transpose()
    }

    /// Durable when it returns.
    pub async fn write(&self, host: &Host) -> io::Result<()> {
        self.write_at(host, Level::OLDEST_SPOKEN).await
    }

    /// For a cluster that has reached `level`. That level's release can still read all that the directory holds, and so may
    /// have it back. The format never falls.
    pub async fn write_at(&self, host: &Host, level: Level) -> io::Result<()> {
        let (disk, mut raw) = (host.machine().disk(), self.raw());
        let write = move || {
            if let Ok(found) = RawIdentity::read(&*disk) {
                let reached = found.map_or(level, |it| it.format.level().max(level));
                raw.format = DiskFormat::of(reached.min(Level::NEWEST));
            }
            raw.write(&*disk)
        };
        host.blocking(Lane::Upkeep, write).await
    }

    fn raw(&self) -> RawIdentity {
        RawIdentity { format: DiskFormat::of(Level::NEWEST), fields: codec::encode(self) }
    }
}

/// The file's record, in any format. These calls block.
pub struct RawIdentity {
    pub format: DiskFormat,
    /// From format 4 on, zeros may follow them.
    pub fields: Vec<u8>,
}

impl RawIdentity {
    /// `None` for an empty directory.
    pub fn read(disk: &dyn Disk) -> Result<Option<RawIdentity>, JoinError> {
        let names = disk.list()?;
        if !names.iter().any(|name| name == FILE) {
            // Fragments without their identity could be mistaken for another cluster's.
            let is_empty = names.iter().all(|name| name == DRAFT_FILE);
            return if is_empty { Ok(None) } else { Err(JoinError::IdentityLost) };
        }
        let file = disk.open(FILE)?;
        let mut bytes = vec![0; file.size()?.min(FILE_BYTES_MAX) as usize];
        let half = bytes.len() / 2;
        let (first, second) = bytes.split_at_mut(half);
        let reads = [read_with_retries(&*file, 0, first), read_with_retries(&*file, half as u64, second)];
        let found = RawIdentity::find_in(&bytes);
        if found.is_none() {
            // A disk that does not answer has not shown that the identity is lost.
            reads.into_iter().collect::<io::Result<()>>()?;
        }
        found.map(Some).ok_or(JoinError::IdentityLost)
    }

    /// Writes the file anew if one of its two copies cannot be read. A failure costs nothing until the other goes too.
    fn mend(disk: &dyn Disk) -> Result<(), JoinError> {
        let Some(raw) = RawIdentity::read(disk)? else { return Ok(()) };
        let mut both = vec![0; 2 * raw.record().len()];
        match read_with_retries(&*disk.open(FILE)?, 0, &mut both) {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Ok(raw.write(disk)?),
            _ => Ok(()),
        }
    }

    /// Durable when it returns.
    pub fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let (file, record) = (disk.open(DRAFT_FILE)?, self.record());
        file.set_size(0)?;
        file.write_at(0, &[&record, &record])?;
        file.sync()?;
        disk.rename(DRAFT_FILE, FILE)?;
        disk.sync_names()
    }

    /// Fails if the fields have another layout.
    pub fn recognise(&self) -> Result<(), Malformed> {
        let (_, padding) = codec::decode_prefix::<Identity>(&self.fields)?;
        if padding.iter().all(|&byte| byte == 0) { Ok(()) } else { Err(Malformed("identity")) }
    }

    fn record(&self) -> Vec<u8> {
        let mut fields = [&self.format.0.to_le_bytes()[..], &self.fields].concat();
        let head_bytes = MAGIC.len() + size_of::<u32>();
        fields.resize((head_bytes + fields.len()).next_multiple_of(BLOCK_BYTES) - head_bytes, 0);
        [&MAGIC[..], &crc_fast::crc32_iscsi(&fields).to_le_bytes(), &fields].concat()
    }

    fn find_in(file: &[u8]) -> Option<RawIdentity> {
        let (first, second) = file.split_at(file.len() / 2);
        [first, second, &first_record(file).unwrap_or_default()].into_iter().find_map(checked)
    }

    fn decode(&self) -> Result<Identity, JoinError> {
        if !self.format.is_readable() {
            return Err(JoinError::OtherFormat(self.format));
        }
        codec::decode_prefix(&self.fields).map(|(identity, _)| identity).map_err(|_| JoinError::IdentityLost)
    }
}

/// Where the other members were when the node last ran. It blocks, and changes nothing.
pub fn remembered_peers(disk: &dyn Disk) -> Vec<SocketAddr> {
    let Ok(Some((Identity { mut book, replica, .. }, _))) = Identity::read_from(disk) else {
        return Vec::new();
    };
    book.addresses.remove(&replica.node);
    book.addresses.into_values().collect()
}

/// The cluster that a data directory belongs to. It blocks.
pub fn remembered_cluster(disk: &dyn Disk) -> Option<ClusterId> {
    Some(Identity::read_from(disk).ok()??.0.cluster)
}

/// The first record with its padding made anew, which is found although the file has lost its end.
fn first_record(file: &[u8]) -> Option<Vec<u8>> {
    let fields = file.get(MAGIC.len() + 2 * size_of::<u32>()..)?;
    let (_, rest) = codec::decode_prefix::<Identity>(fields).ok()?;
    let mut record = file[..file.len() - rest.len()].to_vec();
    record.resize(record.len().next_multiple_of(BLOCK_BYTES), 0);
    Some(record)
}

fn checked(record: &[u8]) -> Option<RawIdentity> {
    let (checksum, covered) = record.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (format, fields) = covered.split_first_chunk()?;
    (crc_fast::crc32_iscsi(covered) == u32::from_le_bytes(*checksum))
        .then(|| RawIdentity { format: DiskFormat(u32::from_le_bytes(*format)), fields: fields.into() })
}

#[cfg(test)]
mod tests {
    use larkfs_base::{Incarnation, NodeId};

    use super::*;

    #[test]
    fn any_one_flipped_bit_is_survived_and_so_is_a_truncation_that_leaves_one_record() {
        let replica = ReplicaId { node: NodeId(7), incarnation: Incarnation(2) };
        let book = AddressBook::default();
        let identity =
            Identity { cluster: ClusterId(99), replica, era: 0, since: 12, phase: Phase::Member, book };
        let file = identity.raw().record().repeat(2);
        let decode = |file: &[u8]| RawIdentity::find_in(file).map(|raw| raw.decode().unwrap());
        let unpadded_bytes = MAGIC.len() + 2 * size_of::<u32>() + codec::encode(&identity).len();
        for bit in 0..file.len() * 8 {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode(&damaged).unwrap(), identity);
            let expected = (bit / 8 >= unpadded_bytes).then_some(&identity);
            assert_eq!(decode(&damaged[..bit / 8]).as_ref(), expected);
        }
    }
}
