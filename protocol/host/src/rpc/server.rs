//! The called side: a handler for each method, and a bound on the requests in hand.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use larkfs_base::{Rope, codec};
use tracing::Instrument;

use super::wire::Kind;
use super::{Caller, Method, Refusal, Request, Rpc, Service};
use crate::{Budget, Message, Permit};

/// Requests of one method that a node works on at once. More are refused as [`Refusal::Overloaded`]. Each method has
/// its own count, because users' requests may be waiting for the very Raft and lease traffic that they would shut out.
const SERVING_MAX: usize = 16_384;

type Handler = dyn Fn(Caller, &[u8], Rope) -> Result<LocalBoxFuture<'static, (Vec<u8>, Rope)>, Refusal>;

#[derive(Clone, Copy)]
pub(super) enum ReplyTo {
    Nobody,
    Call(u64),
    Hail(u64),
}

#[derive(Default)]
pub(super) struct Server {
    handlers: RefCell<BTreeMap<Method, Rc<Handler>>>,
    serving: RefCell<BTreeMap<Method, Budget>>,
    stopped: Cell<Option<Service>>,
}

impl Server {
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
        let handler: Rc<Handler> = Rc::new(move |caller, request, body| {
            let reply = handler(caller, codec::decode(request).map_err(|_| Refusal::Malformed)?, body);
            Ok(Box::pin(async move {
                let (reply, body) = reply.await;
                (codec::encode(&reply), body)
            }))
        });
        self.0.server.handlers.borrow_mut().insert(R::METHOD, handler);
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
        let blame = self.blame(caller, if let ReplyTo::Call(call) = reply_to { Some(call) } else { None });
        let mut reply = blame.during(|| handler(caller, request, body))?;
        let rpc = self.clone();
        self.0.host.spawn(async move {
            let (reply, body) = poll_fn(move |context| blame.during(|| reply.as_mut().poll(context)))
                .instrument(tracing::trace_span!("rpc", ?method, from = %caller.node))
                .await;
            drop(place);
            let (ReplyTo::Call(call) | ReplyTo::Hail(call)) = reply_to else { return };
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

struct HandlersUntilCrash(Rpc);

impl Drop for HandlersUntilCrash {
    fn drop(&mut self) {
        drop(self.0.0.server.handlers.take());
    }
}
