//! One request, whose arguments are taken from the front in the order in which the kernel put them.

use larkfs_base::{Bytes, Ino, MIB};
use rustix::io::{Errno, Result};
use zerocopy::FromBytes;

use super::abi::InHeader;

/// The kernel's own limit, unless an administrator has raised it.
pub(crate) const WRITE_BYTES_MAX: usize = MIB;
pub(super) const REQUEST_BYTES_MAX: usize = WRITE_BYTES_MAX + 4096;

#[derive(Clone)]
pub(crate) struct Request {
    pub header: InHeader,
    arguments: Bytes,
}

impl Request {
    /// Empties `buffer`. A request that nearly fills it keeps it, so that a large write is never
    /// copied. A smaller one is copied out, so that it does not pin a megabyte.
    pub(super) fn take_from(buffer: &mut Vec<u8>) -> Result<Request> {
        let arguments = if buffer.len() > REQUEST_BYTES_MAX / 8 * 7 {
            std::mem::take(buffer).into()
        } else {
            Bytes::copy_from_slice(buffer)
        };
        buffer.clear();
        let mut request = Request { header: InHeader::default(), arguments };
        request.header = request.record()?;
        Ok(request)
    }

    pub fn ino(&self) -> Ino {
        Ino(self.header.nodeid)
    }

    pub fn record<T: FromBytes>(&mut self) -> Result<T> {
        T::read_from_bytes(&self.bytes(size_of::<T>())?).map_err(|_| Errno::INVAL)
    }

    pub fn bytes(&mut self, len: usize) -> Result<Bytes> {
        if len <= self.arguments.len() { Ok(self.arguments.split_to(len)) } else { Err(Errno::INVAL) }
    }

    /// A string, without the NUL that ends it.
    pub fn name(&mut self) -> Result<Bytes> {
        let len = self.arguments.iter().position(|&byte| byte == 0).ok_or(Errno::INVAL)?;
        Ok(self.bytes(len + 1)?.slice(..len))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::abi::WriteIn;

    #[test]
    fn a_request_that_is_cut_short_is_invalid() {
        assert!(Request::take_from(&mut vec![1; 39]).is_err());
        let mut request = Request::take_from(&mut vec![1; 50]).unwrap();
        assert_eq!(request.name(), Err(Errno::INVAL));
        assert!(request.record::<WriteIn>().is_err());
    }
}
