//! The one encoding of wire messages and disk records.
//!
//! Fields are positional, so a change to an encoded type belongs to a new [`Level`]. A value is written in the layouts of the
//! lowest level that can express it, and begins with a mark that names that level. So a node that uses nothing new writes
//! nothing new, and an old record is read where it lies. To change a type that a release has stored or sent:
//!
//! | Change | How |
//! |---|---|
//! | A new variant | Add it last. |
//! | A new field | Mark it with [`Since`]. |
//! | Anything else | Keep the old definition, and use [`reshaped!`](crate::reshaped). |
//!
//! The types that contain it need no change. `lab/formats` fails if a released layout is changed in any other way.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Level;

/// Followed by a level. No number is encoded like this, so no record of [`Level::UNMARKED`] begins with it.
const MARK: [u8; 2] = [0x80, 0];
/// Most records and requests fit, and so are allocated once.
const USUAL_BYTES: usize = 120;

thread_local! {
    /// Serde passes nothing down to the parts of a value, so they find it here.
    static PASS: Cell<Pass> = const { Cell::new(Pass { level: Level::NEWEST, needed: Level::NEWEST }) };
}

/// One run through a value, to encode or decode it.
#[derive(Clone, Copy)]
struct Pass {
    level: Level,
    /// Above `level` if some part could not be written in it.
    needed: Level,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

/// Bytes that are copied in one go. A plain slice gives the same encoding, a byte at a time.
pub struct Raw<'a>(pub &'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    append(&mut bytes, value);
    bytes
}

pub fn append<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    append_with(bytes, &|bytes| {
        postcard::to_io(value, bytes).expect("our types are all of known length");
    });
}

fn append_with(bytes: &mut Vec<u8>, write: &dyn Fn(&mut Vec<u8>)) {
    let (start, mut level) = (bytes.len(), Level::UNMARKED);
    while let ((), needed) = pass(level, || write(bytes))
        && needed > level
    {
        bytes.truncate(start);
        level = needed;
    }
    // A message that begins with a float or a plain byte may look like a mark, if only with what follows it.
    if level > Level::UNMARKED || bytes[start..].starts_with(&MARK) || bytes[start..] == MARK[..1] {
        bytes.splice(start..start, [MARK[0], MARK[1], level.0]);
    }
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Malformed(std::any::type_name::<T>())),
    }
}

/// Decodes a value from the front of `bytes`, and returns what follows it too.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    let (level, bytes) = match bytes.strip_prefix(&MARK) {
        Some([level, rest @ ..]) => (Level(*level), rest),
        _ => (Level::UNMARKED, bytes),
    };
    if !(Level::UNMARKED..=Level::NEWEST).contains(&level) {
        return Err(Malformed("level: a later release has written this"));
    }
    pass(level, || postcard::take_from_bytes(bytes)).0.map_err(|_| Malformed(std::any::type_name::<T>()))
}

/// Also returns the level that the value needs.
fn pass<T>(level: Level, run: impl FnOnce() -> T) -> (T, Level) {
    let outer = PASS.replace(Pass { level, needed: level });
    let outcome = run();
    (outcome, PASS.replace(outer).needed)
}

/// `#[serde(with = "Since::<6>")]` marks a field that level 6 has added. In older values it has its default.
///
/// Give it no other value until the cluster's map allows that level.
pub struct Since<const LEVEL: u8>;

impl<const LEVEL: u8> Since<LEVEL> {
    pub fn serialize<T, S>(field: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        match Self::is_reached() {
            true => field.serialize(serializer),
            false if *field == T::default() => serializer.serialize_unit(),
            false => Self::demand(serializer),
        }
    }

    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        if Self::is_reached() { T::deserialize(deserializer) } else { Ok(T::default()) }
    }

    /// Whether the value that is being encoded or decoded is of this level or a later one.
    pub fn is_reached() -> bool {
        const { assert!(Level::UNMARKED.0 < LEVEL && LEVEL <= Level::NEWEST.0) };
        PASS.get().level.0 >= LEVEL
    }

    /// Has the whole value encoded again, at this level.
    pub fn demand<S: Serializer>(serializer: S) -> Result<S::Ok, S::Error> {
        let pass = PASS.get();
        PASS.set(Pass { needed: pass.needed.max(Level(LEVEL)), ..pass });
        serializer.serialize_unit()
    }
}

/// `reshaped!(Writers, since 6, was WritersV4)` reads older values by way of `From<WritersV4>`. It writes only new ones.
///
/// The new type derives both of serde's traits, under `#[serde(remote = "Self")]`. The old one needs only `Deserialize`.
#[macro_export]
macro_rules! reshaped {
    ($new:ident, since $level:literal, was $old:ident) => {
        impl serde::Serialize for $new {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
                match $crate::codec::Since::<$level>::is_reached() {
                    true => $new::serialize(self, serializer),
                    false => $crate::codec::Since::<$level>::demand(serializer),
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $new {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> std::result::Result<$new, D::Error> {
                match $crate::codec::Since::<$level>::is_reached() {
                    true => $new::deserialize(from),
                    false => <$old as serde::Deserialize>::deserialize(from).map($new::from),
                }
            }
        }
    };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Grown {
        first: u32,
        #[serde(with = "Since::<6>")]
        added: Option<u8>,
        last: bool,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    struct Count(String);

    #[derive(Deserialize)]
    struct CountV4(u32);

    impl From<CountV4> for Count {
        fn from(old: CountV4) -> Count {
            Count(old.0.to_string())
        }
    }

    reshaped!(Count, since 6, was CountV4);

    #[test]
    fn a_value_keeps_its_old_bytes_until_some_part_of_it_uses_a_new_field() {
        let grown = |added| Grown { first: 7, added, last: true };
        for (value, bytes) in [
            (vec![grown(None), grown(None)], &[2, 7, 1, 7, 1][..]),
            (vec![grown(None), grown(Some(9))], &[0x80, 0, 6, 2, 7, 0, 1, 7, 1, 9, 1]),
        ] {
            assert_eq!(encode(&value), bytes);
            assert_eq!(decode(bytes), Ok(value));
        }
    }

    #[test]
    fn a_reshaped_part_is_read_in_either_layout() {
        let value = (true, Count("12".into()));
        assert_eq!(decode(&encode(&value)).as_ref(), Ok(&value));
        assert_eq!(decode(&[1, 12]), Ok(value));
    }

    #[test]
    fn a_value_of_a_later_level_is_refused() {
        assert_eq!(decode(&[0x80, 0, Level::NEWEST.0, 5]), Ok(5u8));
        assert!(decode::<u8>(&[0x80, 0, Level::NEWEST.0 + 1, 5]).is_err());
    }

    #[test]
    fn plain_bytes_are_never_taken_for_a_mark() {
        assert_eq!(decode(&encode(&[0x80u8, 0, 6, 1])), Ok([0x80u8, 0, 6, 1]));
        let followed = [&encode(&0x80u8)[..], &[0, 6, 1]].concat();
        assert_eq!(decode_prefix(&followed), Ok((0x80u8, &[0, 6, 1][..])));
    }
}
