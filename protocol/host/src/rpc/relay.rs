//! Calling by way of a third node, for when only the direct path is cut.

use std::time::Duration;

use larkfs_base::{Bytes, NodeId, Rope, codec};
use serde::{Deserialize, Serialize};

use super::{CallError, Method, Peer, Refusal, Request, Rpc, Service};
use crate::Class;

const RELAY_TIME_MAX: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
struct Relay {
    to: NodeId,
    method: Method,
    class: Class,
    request: Bytes,
}

impl Request for Relay {
    const METHOD: Method = Method(Service::Rpc, 0);
    /// `None` if the relay could not reach the node either.
    type Reply = Option<Result<Bytes, Refusal>>;
}

impl Rpc {
    /// The handler sees `relay` as its caller.
    pub async fn call_via<R: Request>(
        &self,
        relay: NodeId,
        to: NodeId,
        request: &R,
        limit: Duration,
    ) -> Result<R::Reply, CallError> {
        Ok(self.call_with_body_via(relay, to, Class::Control, request, Rope::new(), limit).await?.0)
    }

    pub async fn call_with_body_via<R: Request>(
        &self,
        relay: NodeId,
        to: NodeId,
        class: Class,
        request: &R,
        body: Rope,
        limit: Duration,
    ) -> Result<(R::Reply, Rope), CallError> {
        let request = Relay { to, method: R::METHOD, class, request: codec::encode(request).into() };
        let (reply, body) = self.call_with_body(relay, class, &request, body, limit).await?;
        let reply = codec::decode(&reply.ok_or(CallError::Unreachable)??).map_err(|_| Refusal::Malformed)?;
        Ok((reply, body))
    }

    pub(super) fn serve_relays(&self) {
        let rpc = self.clone();
        self.serve_with_body(move |_, Relay { to, method, class, request }, body| {
            let rpc = rpc.clone();
            async move {
                let limit = |_| rpc.0.host.sleep(RELAY_TIME_MAX);
                match rpc.call_encoded(Peer::Node(to), class, method, &request, body, limit).await {
                    Ok(reply) => (Some(Ok(reply.head)), reply.body),
                    Err(CallError::Refused(refusal @ (Refusal::TooLong | Refusal::Crashed))) => {
                        (Some(Err(refusal)), Rope::new())
                    }
                    Err(_) => (None, Rope::new()),
                }
            }
        });
    }
}
