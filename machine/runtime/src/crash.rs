//! Sending a node's last words when it panics.

use std::sync::Arc;
use std::time::Duration;
use std::{panic, thread};

use larkfs_host::rpc::last_words;
use larkfs_net::Network;

const LAST_WORDS_TIME: Duration = Duration::from_millis(50);

/// Comes before the hook that is there. The panicking thread keeps the baton meanwhile, so no logic runs.
pub fn tell_caller_of_panic(network: Arc<Network>) {
    let next = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if let Some((caller, head)) = last_words() {
            let network = network.clone();
            // On a thread of its own, so that nothing that it waits for can keep the process from ending.
            let _or_no_word = thread::Builder::new().spawn(move || network.send_last_words(caller, head));
            thread::sleep(LAST_WORDS_TIME);
        }
        next(panic);
    }));
}
