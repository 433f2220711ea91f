//! A panic on a real machine. The hook is the whole process's, so this test has a program to itself.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use larkfs_host::rpc::{CallError, Method, Peer, Refusal, Request, Rpc, Service};
use larkfs_net::{Keys, Network};
use larkfs_runtime::{Baton, DataDirectory};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Work {
    is_poison: bool,
}

impl Request for Work {
    const METHOD: Method = Method(Service::Node, 255);
    type Reply = ();
}

fn start(data: &tempfile::TempDir, key: &str) -> (Baton<Rpc>, Arc<Network>, SocketAddr) {
    // An address of its own, so that parallel tests cannot take the port.
    let address = ([127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255)], 7400).into();
    let (network, threads) = Network::bind(address, address, key.parse().unwrap()).unwrap();
    let (disk, network) = (Arc::new(DataDirectory::open(data.path()).unwrap()), Arc::new(network));
    (larkfs_runtime::start(disk, network.clone(), threads, address, || ()).unwrap(), network, address)
}

/// Returns what the caller of a node that panics has heard.
fn poison_a_new_node() -> Result<(), CallError> {
    let key = Keys::generate();
    let data = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ((caller, ..), (server, network, address)) = (start(&data[0], &key), start(&data[1], &key));
    larkfs_runtime::tell_caller_of_panic(network);
    server.enter(|rpc, host| {
        let host = host.clone();
        rpc.serve(move |_, Work { is_poison }| {
            let pause = host.sleep(Duration::from_millis(1));
            async move {
                pause.await;
                assert!(!is_poison, "poison");
            }
        })
    });
    // Its baton is about to be poisoned.
    std::mem::forget(server);
    caller.block_on(|rpc, _| {
        let rpc = rpc.clone();
        async move {
            let (to, limit) = (Peer::Address(address), Duration::from_secs(60));
            rpc.call(to, &Work { is_poison: false }, limit).await?;
            rpc.call(to, &Work { is_poison: true }, limit).await
        }
    })
}

#[test]
fn a_node_that_panics_over_a_request_tells_its_caller() {
    // On a busy host a call can find its peer silent before any word has left. That judges nothing.
    let heard = (0..10).map(|_| poison_a_new_node()).find(|heard| *heard != Err(CallError::Silent));
    assert_eq!(heard, Some(Err(Refusal::Crashed.into())));
}
