//! Waiting for a reply for as long as the peer has the call in hand.
//!
//! A caller that gives up and sends a copy adds work just when the peer has too much, and is late again. So once in each period
//! it only makes sure that a reply can still come.

use std::pin::pin;
use std::time::Duration;

use larkfs_base::{Instant, NodeId, Rope, codec};
use serde::{Deserialize, Serialize};

use super::{CallError, Method, Peer, Refusal, Request, Rpc, Service};
use crate::Class;

/// Asks whether the caller's call of that number has come, and is yet to be answered. From level 9.
#[derive(Serialize, Deserialize)]
struct IsInHand(u64);

impl Request for IsInHand {
    const METHOD: Method = Method(Service::Rpc, 5);
    type Reply = bool;
}

/// What a caller does while it waits.
pub trait Waits {
    /// Called in each period, when a third of it is left.
    fn look_around(&self);
    /// The peer has found the time to say that it has the call, which therefore waits for something else.
    fn note_held(&self) {}
    /// Asked at the end of each period.
    fn goes_on(&self) -> bool;
}

impl Rpc {
    /// Like [`call`](Self::call), but the limit begins anew if the peer has the call in hand. The peer must be of level 9.
    pub async fn call_while_in_hand<R: Request>(
        &self,
        to: NodeId,
        request: &R,
        period: Duration,
        caller: &impl Waits,
    ) -> Result<R::Reply, CallError> {
        let limit = async |call| loop {
            let (host, end) = (&self.0.host, self.0.host.now() + period);
            host.sleep(period - period / 3).await;
            caller.look_around();
            // It is large, and few calls get this far.
            let is_in_hand = Box::pin(self.is_in_hand(to, call, (end, period / 3), caller)).await;
            host.sleep_until(end).await;
            if !is_in_hand || !caller.goes_on() {
                break;
            }
        };
        let (to, request) = (Peer::Node(to), codec::encode(request));
        let reply = self.call_encoded(to, Class::Control, R::METHOD, &request, Rope::new(), limit).await?;
        Ok(codec::decode(&reply.head).map_err(|_| Refusal::Malformed)?)
    }

    /// The question follows the call on its connection, so a lost call, a lost reply and a stalled connection all show. Its
    /// answer is awaited past `end` only while other replies keep coming, with gaps of less than `gap_max`.
    async fn is_in_hand(
        &self,
        to: NodeId,
        call: u64,
        (mut end, gap_max): (Instant, Duration),
        caller: &impl Waits,
    ) -> bool {
        let (host, question) = (&self.0.host, IsInHand(call));
        let Some((_, address)) = self.locate(Peer::Node(to)) else { return false };
        let recent_reply = || self.0.silences.last_reply(address).filter(|it| host.now() - it.at < gap_max);
        // A peer that is still answering earlier calls may be yet to read this one, and the question would only add to its work.
        if recent_reply().is_some_and(|it| it.latest_call < call) {
            return true;
        }
        host.meters().add("rpc_calls_asked_after", 1);
        let mut answer = pin!(self.call(to, &question, Duration::MAX));
        loop {
            match host.until(end, &mut answer).await {
                Ok(Ok(true)) => {
                    caller.note_held();
                    return true;
                }
                Ok(_) => return false,
                Err(_) if recent_reply().is_some() && caller.goes_on() => end = host.now() + gap_max,
                Err(_) => return false,
            }
        }
    }

    pub(super) fn serve_questions_after_calls(&self) {
        let rpc = self.clone();
        self.serve(move |caller, IsInHand(call)| std::future::ready(rpc.0.server.has(caller.address, call)));
    }
}
