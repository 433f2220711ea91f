//! The kernel's protocol on `/dev/fuse`. Nothing here knows about larkfs.

pub(crate) mod abi;
mod device;
mod punctual;
mod reply;
mod request;

pub(crate) use device::Device;
pub(crate) use reply::Reply;
pub(crate) use request::{Request, WRITE_BYTES_MAX};
