//! A short call by datagram, for asking hundreds of strangers one thing each.
//!
//! An ordinary call to a stranger opens a connection each way, which costs far more than the call.

use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use larkfs_base::{NodeId, codec};

use super::detour::Route;
use super::wire::Kind;
use super::{CallError, Peer, Request, Rpc};

const DATAGRAM_BYTES_MAX: usize = 1200;
/// On a bad path, which may drop large packets. With its headers this is about the 576 bytes that every network carries.
const SMALL_DATAGRAM_BYTES_MAX: usize = 460;
const TRIES: u32 = 3;
const FIRST_TRY_TIME: Duration = Duration::from_millis(70);
const CONNECTION_PATIENCE: Duration = Duration::from_millis(300);

impl Rpc {
    /// `request` may be acted on more than once. `None` means only that an ordinary call should be tried.
    pub async fn hail<R: Request>(&self, to: impl Into<Peer>, request: &R) -> Option<R::Reply> {
        let (to, address) = self.locate(to.into())?;
        let (call, _waiting, mut reply) = self.expect_reply(address);
        let head = self.seal(to, Kind::Hail { call, method: R::METHOD }, &codec::encode(request));
        for tried in (0..TRIES).take_while(|_| head.len() <= self.datagram_bytes_max(address)) {
            self.send_datagram(address, head.clone());
            let limit = (FIRST_TRY_TIME + self.reply_time()) * (1 << tried);
            if let Ok(outcome) = self.0.host.timeout(limit, &mut reply).await {
                return codec::decode(&outcome.ok()?.ok()?.head).ok();
            }
        }
        None
    }

    /// Like [`call`](Self::call), but it also hails for as long as that is slow, so `request` may be acted on more than
    /// once. On a full link or machine, a connection can stall for longer than a lease while datagrams get through.
    pub async fn call_urgently<R: Request>(
        &self,
        to: NodeId,
        request: &R,
        limit: Duration,
    ) -> Result<R::Reply, CallError> {
        let hails = async {
            let mut pause = CONNECTION_PATIENCE + self.reply_time() * 2;
            loop {
                self.0.host.sleep(pause).await;
                pause = pause * 3 / 2;
                if let Some(reply) = self.hail(to, request).await {
                    return Ok(reply);
                }
            }
        };
        select(pin!(self.call(to, request, limit)), pin!(hails)).await.factor_first().0
    }

    /// Like [`cast`](Self::cast), but by datagram if it fits in one. So it may overtake earlier messages.
    pub fn cast_urgently<R: Request>(&self, to: NodeId, request: &R) {
        match self.seal_cast(Peer::Node(to), request) {
            Some((address, head)) if head.len() <= self.datagram_bytes_max(address) => {
                self.send_datagram(address, head)
            }
            _ => self.cast(to, request),
        }
    }

    pub(super) fn datagram_bytes_max(&self, to: SocketAddr) -> usize {
        if self.route(to) == Route::Direct { DATAGRAM_BYTES_MAX } else { SMALL_DATAGRAM_BYTES_MAX }
    }
}
