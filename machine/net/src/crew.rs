//! Receiving bulk bytes on one thread, or on several while one would be the limit.
//!
//! Peers are dealt out among a few [`Receiver`]s. Usually the thread that watches the sockets runs them all, since further
//! threads would cost wakings, and take a full machine's processors from saves. While bytes pour in, it **lends** each
//! receiver to a helper, and only passes the news on.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{io, mem};

use mio::Registry;

use crate::inbound::Inbound;
use crate::receiver::Receiver;
use crate::threads::Source;
use crate::{Event, Local, lock};

const RECEIVERS: usize = 4;
/// About a third of what one thread can open and check.
const LENDING_FROM_BYTES_PER_SECOND: f64 = 500e6;
const LENDING_DOWN_TO_BYTES_PER_SECOND: f64 = 250e6;
const SAMPLE_TIME_MIN: Duration = Duration::from_millis(20);

/// Whether to lend, by the bytes a second and by whether that is being done.
pub(crate) type LendingRule = fn(f64, bool) -> bool;

pub(crate) fn is_pouring_in(bytes_per_second: f64, is_lending: bool) -> bool {
    bytes_per_second
        >= if is_lending { LENDING_DOWN_TO_BYTES_PER_SECOND } else { LENDING_FROM_BYTES_PER_SECOND }
}

pub(crate) struct Crew<Hear> {
    posts: Vec<Arc<Post>>,
    /// One for each post, from the first lending on.
    helpers: Vec<Thread>,
    hear: Hear,
    rule: LendingRule,
    is_lending: bool,
    sample_began: Instant,
}

/// A receiver, and what is shared about it.
struct Post {
    /// A helper keeps it until its events have been heard, so that a peer's messages stay in order.
    receiver: Mutex<Receiver>,
    news: Mutex<Vec<News>>,
    is_lent: AtomicBool,
    is_over: AtomicBool,
    sampled_bytes: AtomicUsize,
}

enum News {
    Ready { id: usize, closed: bool },
    Admitted(Box<Inbound>),
}

impl<Hear: Fn(Vec<Event>) + Clone + Send + 'static> Crew<Hear> {
    pub(crate) fn new(
        local: &Arc<Local>,
        registry: &Registry,
        hear: Hear,
        rule: LendingRule,
    ) -> io::Result<Self> {
        let post = |number| {
            let source = move |id| Source::Inbound(id * RECEIVERS + number);
            Ok(Arc::new(Post {
                receiver: Mutex::new(Receiver::new(local.clone(), registry.try_clone()?, source)),
                news: Mutex::default(),
                is_lent: false.into(),
                is_over: false.into(),
                sampled_bytes: 0.into(),
            }))
        };
        let posts = (0..RECEIVERS).map(post).collect::<io::Result<_>>()?;
        Ok(Crew { posts, helpers: Vec::new(), hear, rule, is_lending: false, sample_began: Instant::now() })
    }

    /// A peer always gets the same receiver, which finishes its earlier connection first.
    pub(crate) fn adopt(&self, inbound: Inbound) {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(inbound.hello.address);
        self.tell(hash as usize % RECEIVERS, News::Admitted(Box::new(inbound)));
    }

    pub(crate) fn ready(&self, id: usize, closed: bool) {
        self.tell(id % RECEIVERS, News::Ready { id: id / RECEIVERS, closed });
    }

    fn tell(&self, number: usize, news: News) {
        lock(&self.posts[number].news).push(news);
        if self.is_lending {
            self.helpers[number].unpark();
        }
    }

    /// Returns when to call it again. The `events` must have been heard by then.
    pub(crate) fn turn(&mut self, now: Instant, events: &mut Vec<Event>) -> Option<Instant> {
        if now - self.sample_began >= SAMPLE_TIME_MIN {
            let bytes: usize = self.posts.iter().map(|post| post.sampled_bytes.swap(0, SeqCst)).sum();
            let rate = bytes as f64 / (now - mem::replace(&mut self.sample_began, now)).as_secs_f64();
            self.set_lending((self.rule)(rate, self.is_lending));
        }
        let own = self.posts.iter().filter(|_| !self.is_lending);
        own.filter_map(|post| post.turn(&mut lock(&post.receiver), events)).min()
    }

    fn set_lending(&mut self, is_wanted: bool) {
        let is_lending = is_wanted && self.hire().is_ok();
        if mem::replace(&mut self.is_lending, is_lending) != is_lending {
            self.posts.iter().for_each(|post| post.is_lent.store(is_lending, SeqCst));
            self.helpers.iter().for_each(Thread::unpark);
        }
    }

    fn hire(&mut self) -> io::Result<()> {
        while let Some(post) = self.posts.get(self.helpers.len()).cloned() {
            let hear = self.hear.clone();
            let helper = thread::Builder::new().name("net-receive".into()).spawn(move || post.help(hear))?;
            self.helpers.push(helper.thread().clone());
        }
        Ok(())
    }
}

impl<Hear> Drop for Crew<Hear> {
    fn drop(&mut self) {
        self.posts.iter().for_each(|post| post.is_over.store(true, SeqCst));
        self.helpers.iter().for_each(Thread::unpark);
    }
}

impl Post {
    fn turn(&self, receiver: &mut Receiver, events: &mut Vec<Event>) -> Option<Instant> {
        let (now, earlier, news) = (Instant::now(), events.len(), mem::take(&mut *lock(&self.news)));
        for news in news {
            match news {
                News::Ready { id, closed } => receiver.ready(id, closed),
                News::Admitted(inbound) => receiver.adopt(*inbound, now, events),
            }
        }
        let next = receiver.turn(now, events);
        let bytes =
            |event: &Event| if let Event::Message(_, message) = event { message.body.len() } else { 0 };
        self.sampled_bytes.fetch_add(events[earlier..].iter().map(bytes).sum(), SeqCst);
        next
    }

    fn help(&self, hear: impl Fn(Vec<Event>)) {
        while !self.is_over.load(SeqCst) {
            let (mut receiver, mut events) = (lock(&self.receiver), Vec::new());
            let next = self.is_lent.load(SeqCst).then(|| self.turn(&mut receiver, &mut events)).flatten();
            if !events.is_empty() {
                hear(events);
            }
            drop(receiver);
            match next {
                Some(next) => thread::park_timeout(next.saturating_duration_since(Instant::now())),
                None => thread::park(),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::SocketAddr;
    use std::sync::mpsc;

    use larkfs_base::Bytes;
    use larkfs_host::{Class, Message, Parcel};

    use super::*;
    use crate::{Keys, Network, Threads};

    fn bind(keys: &str) -> (SocketAddr, Network, Threads) {
        let ip = [127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255)];
        let address = (ip, fastrand::u16(10_000..30_000)).into();
        let (network, threads) = Network::bind(address, address, keys.parse().unwrap()).unwrap();
        (address, network, threads)
    }

    #[test]
    fn each_peers_messages_stay_in_order_as_receivers_are_lent_and_taken_back() {
        const MESSAGES: u32 = 1000;
        let (keys, (heard, all_heard)) = (Keys::generate(), mpsc::channel());
        let (to, _network, mut threads) = bind(&keys);
        threads.lending_rule = |_, is_lending| !is_lending;
        let hear = move |events: Vec<Event>| {
            thread::sleep(Duration::from_micros(fastrand::u64(..3000)));
            events.into_iter().for_each(|event| drop(heard.send((thread::current().id(), event))));
        };
        threads.start(hear).unwrap();
        let peers = [(); 8]
            .map(|()| bind(&keys))
            .map(|(_, peer, threads)| threads.start(drop).map(|()| peer).unwrap());
        let (mut counts, mut hearers) = (BTreeMap::new(), Vec::new());
        for number in 0..MESSAGES {
            for peer in &peers {
                let (head, body) = (number.to_le_bytes().to_vec().into(), Bytes::from(vec![1; 9000]).into());
                _ = peer.send(Parcel {
                    to,
                    class: Class::Read,
                    message: Message { head, body },
                    interest: None,
                });
                peer.flush();
            }
            thread::sleep(Duration::from_millis(1));
        }
        for _ in 0..MESSAGES as usize * peers.len() {
            let (hearer, event) = all_heard.recv_timeout(Duration::from_secs(60)).unwrap();
            let Event::Message(from, message) = event else { panic!("a connection was lost") };
            let count = counts.entry(from).or_insert(0u32);
            assert_eq!(message.head[..], count.to_le_bytes());
            *count += 1;
            hearers.push(hearer);
        }
        assert!(hearers.iter().any(|&it| it != hearers[0]), "no receiver was ever lent");
    }
}
