//! The called side: a handler for each method, and a bound on the requests in hand.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::net::SocketAddr;
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use larkfs_base::{Rope, codec};
use tracing::Instrument;

use super::admission::{Admission, Claim};
use super::wire::Kind;
use super::{Caller, Method, Refusal, Request, Rpc, Service};
use crate::backlog::Standing;
use crate::{Budget, Host, Message, Permit};

/// Requests of one method that a node works on at once. More are refused as [`Refusal::Overloaded`]. Each method has
/// its own count, because users' requests may be waiting for the very Raft and lease traffic that they would shut out.
const SERVING_MAX: usize = 16_384;

/// About what a request's task takes, beside the request itself and its handler's future.
const TASK_BYTES: usize = 1536;
/// A request takes more once it is decoded, and a change is copied on its way into the log.
const BYTES_PER_ENCODED_BYTE: usize = 5;

type Answering = LocalBoxFuture<'static, (Vec<u8>, Rope)>;
type Handler = dyn Fn(Caller, &[u8], Rope) -> Result<(Standing, Answering), Refusal>;

#[derive(Clone, Copy)]
pub(super) enum ReplyTo {
    Nobody,
    Call(u64),
    Hail(u64),
}

pub(super) struct Server {
    handlers: RefCell<BTreeMap<Method, Rc<Handler>>>,
    serving: RefCell<BTreeMap<Method, Budget>>,
    admission: Admission,
    /// The callers and numbers of the calls that are yet to be answered.
    in_hand: RefCell<BTreeSet<(SocketAddr, u64)>>,
    stopped: Cell<Option<Service>>,
}

impl Server {
    pub fn new(host: &Host) -> Server {
        let (handlers, serving, in_hand, stopped) = Default::default();
        Server { handlers, serving, admission: Admission::of_requests(host), in_hand, stopped }
    }

    pub fn has(&self, caller: SocketAddr, call: u64) -> bool {
        self.in_hand.borrow().contains(&(caller, call))
    }

    fn admit(&self, method: Method) -> Option<Permit> {
        self.serving.borrow_mut().entry(method).or_insert_with(|| Budget::new(SERVING_MAX)).try_take(1)
    }
}

impl Rpc {
    /// Handles each request in a task of its own, which runs to its end even if the caller gives up.
    pub fn serve<R: Request, F>(&self, handler: impl Fn(Caller, R) -> F + 'static)
    where
        F: Future<Output = R::Reply> + 'static,
    {
        self.serve_with_body(move |caller, request, _| {
            let reply = handler(caller, request);
            async move { (reply.await, Rope::new()) }
        });
    }

    pub fn serve_with_body<R: Request, F>(&self, handler: impl Fn(Caller, R, Rope) -> F + 'static)
    where
        F: Future<Output = (R::Reply, Rope)> + 'static,
    {
        let standing = match R::METHOD.0 {
            Service::Replica | Service::Council => Standing::Urgent,
            _ => Standing::Ordinary,
        };
        let handler: Rc<Handler> = Rc::new(move |caller, request, body| {
            let reply = handler(caller, decode(request)?, body);
            let answering = async move {
                let (reply, body) = reply.await;
                (codec::encode(&reply), body)
            };
            Ok((standing, Box::pin(answering)))
        });
        self.0.server.handlers.borrow_mut().insert(R::METHOD, handler);
    }

    /// Like [`serve`](Self::serve), but a request with a claim waits until there is [memory for it](super::admission), and is
    /// handed to `handler` only then. The handler's own future is added to the claim.
    pub fn serve_within_bounds<R: Request, F>(
        &self,
        claim: impl Fn(&R) -> Option<Claim> + 'static,
        handler: impl Fn(R) -> F + 'static,
    ) where
        F: Future<Output = R::Reply> + 'static,
    {
        let (admission, handler) = (self.0.server.admission.clone(), Rc::new(handler));
        let handler: Rc<Handler> = Rc::new(move |caller, encoded, _| {
            let (request, handler) = (Box::new(decode::<R>(encoded)?), handler.clone());
            let claim = claim(&request).map(|it| Claim { bytes: it.bytes + size_of::<F>(), ..it });
            let seat_bytes = TASK_BYTES + size_of::<R>() + BYTES_PER_ENCODED_BYTE * encoded.len();
            let admitted =
                claim.map(|it| admission.admit(caller.address, R::METHOD, it, seat_bytes)).transpose()?;
            let answering = async move {
                let _place = match admitted {
                    Some(admitted) => Some(admitted.place().await),
                    None => None,
                };
                (codec::encode(&Box::pin(handler(*request)).await), Rope::new())
            };
            Ok((claim.map_or(Standing::Ordinary, |it| Standing::Request(it.subject)), Box::pin(answering)))
        });
        self.0.server.handlers.borrow_mut().insert(R::METHOD, handler);
    }

    /// What the requests with claims take, whether they wait or are worked on.
    pub fn bytes_claimed(&self) -> usize {
        self.0.server.admission.bytes_in_use()
    }

    /// Refuses such requests until they are served again.
    pub fn withdraw<R: Request>(&self) {
        let _handler = self.0.server.handlers.borrow_mut().remove(&R::METHOD);
    }

    /// Refuses every request of `service` from now on, also those whose handlers are yet to come.
    pub fn stop_serving(&self, service: Service) {
        self.0.server.stopped.set(Some(service));
    }

    pub(super) fn start(
        &self,
        caller: Caller,
        reply_to: ReplyTo,
        method: Method,
        request: &[u8],
        body: Rope,
    ) -> Result<(), Refusal> {
        let handler = self.0.server.handlers.borrow().get(&method).cloned();
        let handler =
            handler.filter(|_| self.0.server.stopped.get() != Some(method.0)).ok_or(Refusal::NotServing)?;
        let place = self.0.server.admit(method).ok_or(Refusal::Overloaded)?;
        let call = if let ReplyTo::Call(call) = reply_to { Some(call) } else { None };
        let blame = self.blame(caller, call);
        let (standing, mut reply) = blame.during(|| handler(caller, request, body))?;
        self.0.server.in_hand.borrow_mut().extend(call.map(|call| (caller.address, call)));
        let rpc = self.clone();
        self.0.host.spawn_as(standing, async move {
            let (reply, body) = poll_fn(move |context| blame.during(|| reply.as_mut().poll(context)))
                .instrument(tracing::trace_span!("rpc", ?method, from = %caller.node))
                .await;
            drop(place);
            let (ReplyTo::Call(call) | ReplyTo::Hail(call)) = reply_to else { return };
            rpc.0.server.in_hand.borrow_mut().remove(&(caller.address, call));
            let message = Message { head: rpc.seal(caller.node, Kind::Reply { call }, &reply), body };
            match reply_to {
                _ if message.is_too_long() => {
                    tracing::error!(?method, to = %caller.node, "a reply is too long to send");
                    rpc.refuse(caller, call, Refusal::TooLong)
                }
                ReplyTo::Hail(_) if message.head.len() <= rpc.datagram_bytes_max(caller.address) => {
                    rpc.send_datagram(caller.address, message.head)
                }
                _ => rpc.send(caller.address, caller.class, message, None),
            }
        });
        Ok(())
    }

    /// Handlers own the services that own this, and a crash must free them all the same.
    pub(super) fn drop_handlers_at_a_crash(&self) {
        let handlers = HandlersUntilCrash(self.clone());
        self.0.host.spawn(async move {
            let _handlers = handlers;
            std::future::pending().await
        });
    }
}

fn decode<R: Request>(request: &[u8]) -> Result<R, Refusal> {
    codec::decode(request).map_err(|_| Refusal::Malformed)
}

struct HandlersUntilCrash(Rpc);

impl Drop for HandlersUntilCrash {
    fn drop(&mut self) {
        drop(self.0.0.server.handlers.take());
    }
}
