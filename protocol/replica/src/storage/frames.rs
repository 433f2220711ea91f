//! The write-ahead log's format, which tells a torn tail from damage.
//!
//! The log is two files that are written in turn, each from its start, over what was there. Each
//! sync writes one numbered frame, cut into sectors that carry their own checksum. A power cut
//! leaves every sector whole, either old or new, so:
//!
//! - a frame that lacks some of its sectors, with no later frame anywhere, was never synced;
//! - a sector that fails its checksum, or a frame beyond a missing one, is damage.

use larkfs_base::codec::Malformed;

use super::{OpenError, checksum};

pub const SECTOR_BYTES: usize = 512;
/// A sector's checksum, then its frame's number, length and checksum.
const LABEL_BYTES: usize = 4 + 8 + 4 + 4;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - LABEL_BYTES;

const MAGIC: &[u8; 12] = b"larkfs raft\n";
/// Of the framing. The records inside name their own level.
const VERSION: u32 = 4;
/// Earlier releases raised it for what their keys and values held, which the node's identity says too.
const SAME_FRAMING: std::ops::RangeInclusive<u32> = 2..=VERSION;

/// The first sector of each file.
pub fn header() -> [u8; SECTOR_BYTES] {
    let mut sector = [0; SECTOR_BYTES];
    sector[4..16].copy_from_slice(MAGIC);
    sector[16..20].copy_from_slice(&VERSION.to_le_bytes());
    seal(&mut sector);
    sector
}

pub fn check_header(file: &[u8]) -> Result<(), OpenError> {
    match file.first_chunk::<SECTOR_BYTES>() {
        Some(sector) if is_sealed(sector) && sector[4..16] == *MAGIC => {
            let version = u32::from_le_bytes(field(sector, 16));
            if SAME_FRAMING.contains(&version) { Ok(()) } else { Err(OpenError::OtherFormat(version)) }
        }
        _ => Err(OpenError::Damaged("the log has no header".into())),
    }
}

/// Whether a start could meet this, the `index`th sector of a file, and not take it for damage.
pub fn is_sound(index: u64, sector: &Sector) -> bool {
    if index == 0 { check_header(sector).is_ok() } else { label(sector).is_ok() }
}

pub fn encoded_len(payload_len: usize) -> usize {
    payload_len.div_ceil(PAYLOAD_BYTES) * SECTOR_BYTES
}

pub fn encode(number: u64, payload: &[u8]) -> Vec<u8> {
    let mut frame = vec![0; encoded_len(payload.len())];
    let payload_checksum = checksum(payload);
    for (sector, piece) in frame.as_chunks_mut().0.iter_mut().zip(payload.chunks(PAYLOAD_BYTES)) {
        sector[4..12].copy_from_slice(&number.to_le_bytes());
        sector[12..16].copy_from_slice(&(payload.len() as u32).to_le_bytes());
        sector[16..20].copy_from_slice(&payload_checksum.to_le_bytes());
        sector[LABEL_BYTES..][..piece.len()].copy_from_slice(piece);
        seal(sector);
    }
    frame
}

/// How many bytes of each file, with its header, hold the `payloads` that [`read`] has found there.
pub fn used_bytes(first_file: &[u8], first: u64, payloads: &[Vec<u8>]) -> [usize; 2] {
    let (sectors, mut used) = (first_file.as_chunks::<SECTOR_BYTES>().0, [SECTOR_BYTES; 2]);
    for (number, payload) in (first..).zip(payloads) {
        let rest = sectors.get(used[0] / SECTOR_BYTES..).unwrap_or_default();
        let is_in_first = used[1] == SECTOR_BYTES && matches!(read_frame(rest, number), Ok(Some(_)));
        used[usize::from(!is_in_first)] += encoded_len(payload.len());
    }
    used
}

/// The payloads of the frames from number `first` on. They begin in the first of `files`.
pub fn read(files: [&[u8]; 2], first: u64) -> Result<Vec<Vec<u8>>, Malformed> {
    let (payloads, damage) = read_sound(files, first)?;
    damage.map_or(Ok(payloads), Err)
}

/// The same, up to the first damage, which is returned with them.
pub fn read_sound(files: [&[u8]; 2], first: u64) -> Result<(Vec<Vec<u8>>, Option<Malformed>), Malformed> {
    if !(1..1 << 62).contains(&first) {
        return Err(Malformed("frame number"));
    }
    let files = files.map(|file| file.as_chunks::<SECTOR_BYTES>().0.get(1..).unwrap_or_default());
    let mut payloads = Vec::new();
    let mut next = first;
    let mut garbled_end = false;
    for mut sectors in files {
        loop {
            match read_frame(sectors, next) {
                Ok(Some(payload)) => {
                    sectors = &sectors[payload.len().div_ceil(PAYLOAD_BYTES)..];
                    payloads.push(payload);
                    next += 1;
                    garbled_end = false;
                }
                Ok(None) => break,
                // Harmless only if the frame that was looked for turns up in the other file.
                Err(_) => {
                    garbled_end = true;
                    break;
                }
            }
        }
    }
    let mut labels = files.into_iter().flatten().filter_map(|sector| label(sector).ok().flatten());
    let damage = match garbled_end {
        true => Some(Malformed("sector in the log")),
        false => {
            labels.any(|label| label.number > next).then_some(Malformed("log: a synced frame is missing"))
        }
    };
    Ok((payloads, damage))
}

pub type Sector = [u8; SECTOR_BYTES];

#[derive(Clone, Copy, PartialEq)]
struct Label {
    number: u64,
    len: usize,
    checksum: u32,
}

/// `None` if the frame is not there, or not all of it.
fn read_frame(sectors: &[Sector], number: u64) -> Result<Option<Vec<u8>>, Malformed> {
    let Some(first) = sectors.first().map(label).transpose()?.flatten() else { return Ok(None) };
    let sectors = sectors.get(..first.len.div_ceil(PAYLOAD_BYTES));
    let Some(sectors) = sectors.filter(|_| first.number == number && first.len > 0) else { return Ok(None) };
    let mut payload = Vec::with_capacity(sectors.len() * PAYLOAD_BYTES);
    for sector in sectors {
        if label(sector)? != Some(first) {
            return Ok(None);
        }
        payload.extend_from_slice(&sector[LABEL_BYTES..]);
    }
    payload.truncate(first.len);
    Ok((checksum(&payload) == first.checksum).then_some(payload))
}

/// `None` if the sector was never used.
fn label(sector: &Sector) -> Result<Option<Label>, Malformed> {
    if is_sealed(sector) {
        Ok(Some(Label {
            number: u64::from_le_bytes(field(sector, 4)),
            len: u32::from_le_bytes(field(sector, 12)) as usize,
            checksum: u32::from_le_bytes(field(sector, 16)),
        }))
    } else if sector.iter().map(|byte| byte.count_ones()).sum::<u32>() <= 2 {
        // Any used sector has more bits set than that, so a flip in unused space costs nothing.
        Ok(None)
    } else {
        Err(Malformed("sector"))
    }
}

fn field<const N: usize>(sector: &Sector, at: usize) -> [u8; N] {
    std::array::from_fn(|i| sector[at + i])
}

fn seal(sector: &mut Sector) {
    let sum = checksum(&sector[4..]);
    sector[..4].copy_from_slice(&sum.to_le_bytes());
}

fn is_sealed(sector: &Sector) -> bool {
    checksum(&sector[4..]).to_le_bytes() == sector[..4]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Frames 10 to 12, of three sectors each, written over older ones.
    fn recycled_file() -> (Vec<u8>, Vec<u8>) {
        let file = |numbers: std::ops::Range<u64>| {
            let frames = numbers.flat_map(|number| encode(number, &[number as u8; 1200]));
            header().into_iter().chain(frames).collect::<Vec<u8>>()
        };
        let (old, mut new) = (file(1..6), file(10..13));
        new.extend_from_slice(&old[new.len()..]);
        (old, new)
    }

    #[test]
    fn any_tear_of_the_last_frame_loses_only_that_frame() {
        let (old, new) = recycled_file();
        for lost in 1..8 {
            let mut torn = new.clone();
            for sector in (0..3).filter(|sector| lost >> sector & 1 == 1) {
                let range = (7 + sector) * SECTOR_BYTES..(8 + sector) * SECTOR_BYTES;
                torn[range.clone()].copy_from_slice(&old[range]);
            }
            assert_eq!(read([&torn, &header()], 10).unwrap(), [[10; 1200], [11; 1200]]);
        }
    }

    #[test]
    fn any_flipped_bit_in_a_synced_frame_is_damage_even_in_the_last() {
        let (_, file) = recycled_file();
        for at in SECTOR_BYTES..10 * SECTOR_BYTES {
            let mut flipped = file.clone();
            flipped[at] ^= 1 << (at % 8);
            assert!(read([&flipped, &header()], 10).is_err(), "byte {at}");
        }
    }

    #[test]
    fn a_lost_write_before_the_last_frame_is_damage() {
        let (old, mut file) = recycled_file();
        file[2048..2560].copy_from_slice(&old[2048..2560]);
        assert!(read([&file, &header()], 10).is_err());
    }

    #[test]
    fn the_log_goes_on_in_the_other_file() {
        let other = [&header()[..], &encode(13, b"more")].concat();
        assert_eq!(read([&recycled_file().1, &other], 10).unwrap().last().unwrap(), b"more");
    }

    #[test]
    fn another_format_is_not_taken_for_damage() {
        let mut newer = header();
        newer[16] += 1;
        assert!(matches!(check_header(&newer), Err(OpenError::Damaged(_))));
        seal(&mut newer);
        assert!(matches!(check_header(&newer), Err(OpenError::OtherFormat(found)) if found == VERSION + 1));
    }
}
