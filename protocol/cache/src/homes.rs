//! Hashed cache homes, in place of referrals: each chunk has a few homes, named by a hash, which fetch
//! it from its holder and serve everybody else. A reader always uses the same one of them.

use std::hash::{DefaultHasher, Hash, Hasher};

use larkfs_base::{NodeId, Rope};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_stripe::Blocks;
use serde::{Deserialize, Serialize};

use crate::Cache;
use crate::chunk::Chunk;
use crate::fetch::PEER_TIME_MAX;
use crate::flight::{Flight, Urgency};

const HOMES: u32 = 4;

#[derive(Serialize, Deserialize)]
struct FromHome(Chunk);

impl Request for FromHome {
    const METHOD: Method = Method(Service::Cache, 9);
    type Reply = bool;
}

impl Cache {
    /// `None` if this node is a home itself.
    fn home_of(&self, chunk: &Chunk) -> Option<NodeId> {
        let (map, me) = (self.0.view.map(), self.0.view.me());
        let home = |number: u32| {
            let mut hasher = DefaultHasher::new();
            (chunk.fragment, chunk.blocks.start, number).hash(&mut hasher);
            map.members.keys().nth(hasher.finish() as usize % map.members.len()).copied()
        };
        home(me.0 % HOMES).filter(|_| (0..HOMES).all(|number| home(number) != Some(me)))
    }

    pub(crate) async fn ask_home(&self, flight: &Flight) -> Option<Blocks> {
        let home = self.home_of(&flight.chunk).filter(|&home| self.0.view.is_responsive(home))?;
        let (request, class) = (FromHome(flight.chunk.clone()), flight.urgency.get().class());
        let call = self.0.view.rpc().call_with_body(home, class, &request, Rope::new(), PEER_TIME_MAX);
        let Ok((true, body)) = call.await else { return None };
        self.host().meters().add("cache_peer_bytes", flight.chunk.bytes() as u64);
        self.verify(&flight.chunk, &body, home)
    }

    pub(crate) fn serve_as_home(&self) {
        let cache = self.clone();
        self.0.view.rpc().serve_with_body(move |_, FromHome(chunk), _| {
            let cache = cache.clone();
            async move {
                if chunk.is_valid()
                    && let Ok(blocks) = cache.gather_whole(&chunk, Urgency::Small).await
                {
                    return (true, cache.body_of(blocks));
                }
                (false, Rope::new())
            }
        });
    }
}
