//! FUSE's wire format. No library lets its user choose the memory that a request is read into, keep a write's buffer, or
//! take over a connection from another process (journal/keeper.md).

pub mod abi;
mod device;
mod reply;
mod request;

pub(crate) use self::device::{Device, Head, ReplyHeader};
pub(crate) use self::reply::Reply;
pub(crate) use self::request::{REQUEST_BYTES_MAX, Request, WRITE_BYTES_MAX};
