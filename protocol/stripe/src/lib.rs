//! How a segment is cut into fragments, with parity and checksums. All of it is pure.
//!
//! Everything here is part of the disk format: the cut, the parity matrix and the checksums.

mod blocks;
mod geometry;
mod parity;
mod self_test;

pub use blocks::{Blocks, CHECKSUM_BYTES, Damaged, crc32c};
pub use geometry::{BLOCK_BYTES, Fragment, Piece, locate};
pub use parity::{TooFewFragments, encode, rebuild};
pub use self_test::{WrongArithmetic, self_test};
