//! Telling the nodes that have a file open of its saves.
//!
//! A save returns only once their kernels have its size, and no longer have its old bytes on loan. Saves that come close
//! together share a **round** of notices, and a node has only one notice of a file under way. So a crowd of writers costs no more
//! than one writer who never rests.
//!
//! A notice stands for all versions of the file up to the one that was applied when it left. A node that has answered one needs
//! another only if the size has changed since, or if it has read the file without a token, since those pages may have been lent.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use larkfs_base::{Ino, Instant, LeaseId};
use larkfs_host::{Budget, Signal, Work};
use larkfs_meta::{Attr, Token};

use crate::Manager;

/// A round that is wanted before the last has ended is **paced**: from the start of that, it waits this many times as long as half
/// of its notices took. That bounds the share of the machines' time that one file's notices take, however slow they are.
const PACE: u32 = 4;
/// For each notice of the last round. Half of a few may be waiting for anything, and cost little.
const PACED_TIME_MAX: Duration = Duration::from_millis(1);
/// A file that has had no save for so long is forgotten, which costs its next save one notice to each node.
const KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Notices(RefCell<BTreeMap<Ino, Rc<File>>>);

#[derive(Default)]
struct File {
    /// No later version has a size of its own, not even one that is only proposed.
    resized_in: Cell<u64>,
    openers: RefCell<BTreeMap<LeaseId, Rc<Opener>>>,
    rounds_under_way: Cell<usize>,
    next_round: RefCell<Option<Rc<Round>>>,
    round_wanted: Signal,
}

struct Opener {
    /// The version that the last notice which it has answered stood for.
    told: Cell<u64>,
    /// The last version that it has read.
    read: Cell<u64>,
    turn: Budget,
}

struct Round {
    /// Set if all of its saves are by this node, which sees to its own kernel.
    sole_writer: Cell<Option<LeaseId>>,
    is_paced: bool,
    /// `None` until it has begun.
    awaited: RefCell<Option<BTreeSet<LeaseId>>>,
    /// Of those that were awaited at first.
    half: Cell<usize>,
    /// Only that many are left, or at most one.
    progressed: Signal,
}

/// A node, and the version that its notice must at least stand for.
type Due = (LeaseId, Rc<Opener>, u64);

impl Notices {
    /// As the change is proposed.
    pub fn note_resizing(&self, ino: Ino, version: u64) {
        self.0.borrow().get(&ino).inspect(|file| file.resized_in.update(|it| it.max(version)));
    }

    /// In the step in which the extents are looked up.
    pub fn note_read(&self, ino: Ino, reader: LeaseId, version: u64) {
        if let Some(file) = self.0.borrow().get(&ino) {
            file.openers.borrow().get(&reader).inspect(|opener| opener.read.set(version));
        }
    }
}

impl File {
    fn join_next_round(&self, writer: LeaseId) -> Rc<Round> {
        let new = || {
            self.round_wanted.notify();
            let (is_paced, (awaited, half, progressed)) =
                (self.rounds_under_way.get() > 0, Default::default());
            Rc::new(Round { sole_writer: Some(writer).into(), is_paced, awaited, half, progressed })
        };
        let round = self.next_round.borrow_mut().get_or_insert_with(new).clone();
        round.sole_writer.update(|sole| sole.filter(|&it| it == writer));
        round
    }
}

impl Round {
    /// A save never waits for its own node, whose kernel may be waiting for that save.
    async fn until_others_are_told(self: Rc<Self>, writer: LeaseId) {
        let are_told =
            || self.awaited.borrow().as_ref().is_some_and(|all| all.iter().all(|&it| it == writer));
        self.progressed.wait_until(are_told).await
    }

    async fn until_half_are_told(&self) {
        self.progressed
            .wait_until(|| self.awaited.borrow().iter().any(|all| all.len() <= self.half.get()))
            .await
    }

    fn change_awaited(&self, change: impl FnOnce(&mut BTreeSet<LeaseId>)) {
        let mut awaited = self.awaited.borrow_mut();
        let awaited = awaited.get_or_insert_default();
        change(awaited);
        if awaited.len() <= 1 || awaited.len() == self.half.get() {
            self.progressed.notify();
        }
    }
}

impl Manager {
    /// Just after a save has been applied. The result ends when all other nodes have been told, whether or not it is awaited.
    pub(crate) fn announce_save(self: &Rc<Self>, saved: &Attr, writer: LeaseId) -> impl Future + use<> {
        let ino = saved.ino;
        let is_held = |token| self.tokens.borrow().holders_of(&token).any(|it| it != writer);
        let has_audience = is_held(Token::Pages(ino)) || saved.size > 0 && is_held(Token::Size(ino));
        let told = has_audience.then(|| {
            let follow = || {
                let file = Rc::<File>::default();
                self.spawn(self.clone().keep_announcing(ino, file.clone()));
                file
            };
            let file = self.notices.0.borrow_mut().entry(ino).or_insert_with(follow).clone();
            file.join_next_round(writer).until_others_are_told(writer)
        });
        OptionFuture::from(told)
    }

    /// Just after a file may have been cut. It joins no round, since it may keep its writer's token meanwhile, and the notices
    /// that are under way may be waiting for that. Its own has them give way.
    pub(crate) async fn announce_truncation(&self, ino: Ino, writer: LeaseId) {
        let mut holders = self.tokens.borrow().holders(&tokens_of_contents(ino));
        holders.remove(&writer);
        self.send_recalls(holders, None, true).await;
    }

    async fn keep_announcing(self: Rc<Self>, ino: Ino, file: Rc<File>) {
        self.notices.note_resizing(ino, self.tip(|state| state.attr(ino)).await.map_or(0, |it| it.version));
        let (mut paced_until, next_round) = (Instant::default(), || file.next_round.borrow().clone());
        while let Some(round) = next_round() {
            if round.is_paced {
                self.host().sleep_until(paced_until).await;
            }
            let attr = self.applied(|state| state.attr(ino)).await;
            file.next_round.take();
            let due = attr.map(|it| self.due_notices(ino, &file, &round, it.version)).unwrap_or_default();
            let (began, time_max) = (self.host().now(), PACED_TIME_MAX * due.len() as u32);
            round.half.set(due.len() / 2);
            round.change_awaited(|awaited| awaited.extend(due.iter().map(|(lease, ..)| lease)));
            file.rounds_under_way.update(|count| count + 1);
            self.spawn(self.clone().run_round(ino, file.clone(), round.clone(), due));
            let _or_they_are_stuck = self.host().timeout(time_max / PACE, round.until_half_are_told()).await;
            paced_until = began + time_max.min((self.host().now() - began) * PACE);
            let wanted = file.round_wanted.wait_until(|| next_round().is_some());
            let _or_the_file_is_quiet = self.host().timeout(KEPT_FOR, wanted).await;
        }
        self.notices.0.borrow_mut().remove(&ino);
    }

    /// Who must be told of the saves up to `version`.
    fn due_notices(&self, ino: Ino, file: &File, round: &Round, version: u64) -> Vec<Due> {
        let mut holders = self.tokens.borrow().holders(&tokens_of_contents(ino));
        self.host().charge(Work::Items(holders.len()));
        let mut openers = file.openers.borrow_mut();
        openers.retain(|lease, opener| holders.contains_key(lease) || Rc::strong_count(opener) > 1);
        round.sole_writer.get().map(|writer| holders.remove(&writer));
        let due = holders.into_iter().filter_map(|(lease, tokens)| {
            let new = || Rc::new(Opener { told: 0.into(), read: 0.into(), turn: Budget::new(1) });
            let opener = openers.entry(lease).or_insert_with(new);
            let news = file.resized_in.get().max(opener.read.get() + 1);
            let needed = if tokens.contains(&Token::Pages(ino)) { version } else { news.min(version) };
            (opener.told.get() < needed).then(|| (lease, opener.clone(), needed))
        });
        due.collect()
    }

    async fn run_round(self: Rc<Self>, ino: Ino, file: Rc<File>, round: Rc<Round>, due: Vec<Due>) {
        let tell = async |(lease, opener, needed): Due| {
            self.tell_opener(ino, lease, &opener, needed).await;
            round.change_awaited(|awaited| _ = awaited.remove(&lease));
        };
        FuturesUnordered::from_iter(due.into_iter().map(tell)).collect::<()>().await;
        file.rounds_under_way.update(|count| count - 1);
    }

    async fn tell_opener(&self, ino: Ino, lease: LeaseId, opener: &Opener, needed: u64) {
        let _turn = opener.turn.take(1).await;
        if opener.told.get() >= needed {
            return;
        }
        let Ok(attr) = self.applied(|state| state.attr(ino)).await else { return };
        let is_held = |token: &Token| self.tokens.borrow().is_held(token.clone(), lease);
        let tokens = Vec::from_iter(tokens_of_contents(ino).into_iter().filter(is_held));
        if !tokens.is_empty() {
            // An empty file has been cut since the save, and a node heeds no other notice of that size.
            self.send_recalls([(lease, tokens)].into(), None, attr.size == 0).await;
        }
        // A node that has closed the file has told its kernel nothing.
        if is_held(&Token::Size(ino)) {
            opener.told.set(attr.version);
        }
    }
}

fn tokens_of_contents(ino: Ino) -> [Token; 2] {
    [Token::Pages(ino), Token::Size(ino)]
}
