//! Each request becomes a task. Its reply is written once the baton is let go.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use futures::future::{Either, select};
use larkfs_host::Host;
use larkfs_runtime::defer;

use crate::calls::Calls;
use crate::errno::Result;
use crate::patience::Patience;
use crate::wire::abi::{InterruptIn, op};
use crate::wire::{Device, Reply, Request};

pub(crate) struct Server {
    host: Host,
    device: Device,
    calls: Calls,
    unanswered: RefCell<BTreeMap<u64, Rc<Patience>>>,
}

impl Server {
    pub fn new(host: &Host, device: Device, calls: Calls) -> Rc<Server> {
        Rc::new(Server { host: host.clone(), device, calls, unanswered: RefCell::default() })
    }

    pub fn receive(self: &Rc<Self>, mut request: Request) {
        match request.header.opcode {
            op::FORGET | op::BATCH_FORGET => _ = self.calls.forget(request),
            op::INTERRUPT => {
                if let Ok(InterruptIn { unique }) = request.record() {
                    self.unanswered.borrow().get(&unique).inspect(|patience| patience.interrupt());
                }
            }
            _ => {
                let patience = Rc::new(Patience::default());
                self.unanswered.borrow_mut().insert(request.header.unique, patience.clone());
                self.host.spawn(self.clone().answer(request, patience));
            }
        }
    }

    async fn answer(self: Rc<Self>, request: Request, patience: Rc<Patience>) {
        let (header, mut call) = (request.header, self.calls.call(request.clone(), &patience));
        if let Poll::Ready(result) = futures::poll!(&mut call) {
            return self.reply(header.unique, result);
        }
        match select(&mut call, pin!(patience.run_out(&self.host, &request))).await {
            Either::Left((result, _)) => return self.reply(header.unique, result),
            Either::Right(_) => self.reply(header.unique, Err(larkfs_vfs::Error::Interrupted.into())),
        }
        // A killed program's locks are still released.
        if header.opcode == op::FLUSH {
            let _nobody_to_tell = call.await;
        }
    }

    fn reply(&self, unique: u64, result: Result<Reply>) {
        self.unanswered.borrow_mut().remove(&unique);
        let device = self.device.clone();
        defer(move || device.reply(unique, result.map_err(|failure| failure.0)));
    }
}
