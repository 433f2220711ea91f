//! The facts that this node may keep, each under the token that covers it.
//!
//! A grant can be overtaken by its own recall or surrender. So a token that is let go of is not
//! taken from any call that was in flight at that moment, which is stricter than comparing serials
//! and needs remembering only until those calls end.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, Instant, MIB, ShardId};
use larkfs_meta::{Answer, Data, Entry, Extent, Fact, InodeView, Kind, Name, Serial, Token};

use super::token_map::TokenMap;

const CACHE_BYTES_MAX: usize = 48 * MIB;
const TOKEN_BYTES: usize = 256;
const WINDOWS_PER_INODE_MAX: usize = 256;
/// A longer listing is read in pages each time, rather than push everything else out.
const LISTING_BYTES_MAX: usize = CACHE_BYTES_MAX / 4;
/// How long after asking for them a directory's times and size are used without [`Token::Times`]. They may lag by a
/// second.
const DIRECTORY_TIMES_AGE_MAX: Duration = Duration::from_millis(750);

/// Attributes that are usable until then hold for as long as their token does.
const EXACT: Instant = Instant(u64::MAX);

/// They take some megabytes.
const LETTINGS_GO_MAX: usize = 65_536;

/// Orders calls and lettings-go.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

pub(crate) struct Held {
    pub serial: Serial,
    /// The call that brought it. It has been held ever since.
    pub since: Ticket,
    /// For an inode: the last call that brought the right to open it without asking.
    right_to_open: Ticket,
    used: Instant,
    was_used: bool,
    bytes: usize,
    known: Known,
}

enum Known {
    Nothing,
    Inode(Inode),
    Name(Option<Entry>),
    Listing(Listing),
}

struct Inode {
    latest: Rc<InodeView>,
    usable_until: Instant,
    /// For a directory whose times may lag: a call that began before this may have missed a name that has been seen since.
    names_seen: Ticket,
    /// Of the latest version, newest first.
    windows: VecDeque<Rc<InodeView>>,
}

/// All of a directory's names, or all up to the last one here.
#[derive(Default)]
struct Listing {
    names: BTreeMap<Name, Entry>,
    complete: bool,
}

impl Listing {
    fn covers(&self, name: &Name) -> bool {
        self.complete || Some(name) <= self.names.keys().next_back()
    }
}

/// Names in order, and whether they are the directory's last.
pub(crate) type Page = (Vec<(Name, Entry)>, bool);

#[derive(Default)]
pub(crate) struct Tokens {
    held: TokenMap<Held>,
    bytes: usize,
    last_ticket: Ticket,
    /// The calls in flight, and when each began.
    calls: BTreeMap<Ticket, Instant>,
    /// The latest call that had begun when each token was let go of.
    let_go: BTreeMap<Token, Ticket>,
    let_go_order: VecDeque<(Ticket, Token)>,
    /// Names that this node is changing, of which no listing can speak.
    changing: BTreeMap<Ino, Vec<Name>>,
    /// For each shard, the last call whose rights to open files have been given up.
    rights_given_up: BTreeMap<ShardId, Ticket>,
}

impl Tokens {
    pub fn begin_call(&mut self, now: Instant) -> Ticket {
        self.last_ticket.0 += 1;
        self.calls.insert(self.last_ticket, now);
        self.last_ticket
    }

    pub fn end_call(&mut self, ticket: Ticket) {
        self.calls.remove(&ticket);
        let oldest = self.calls.keys().next().copied().unwrap_or(Ticket(u64::MAX));
        while let Some((ticket, token)) = self.let_go_order.pop_front_if(|(ticket, _)| *ticket < oldest) {
            if self.let_go.get(&token) == Some(&ticket) {
                self.let_go.remove(&token);
            }
        }
    }

    /// Whether the calls that have been in flight for long should begin anew, so that what was let go of since can be forgotten.
    pub fn remembers_too_much(&self) -> bool {
        self.let_go_order.len() > LETTINGS_GO_MAX
    }

    pub fn let_go(&mut self, token: &Token) -> Option<Held> {
        self.distrust_calls(token);
        self.held.remove(token).inspect(|held| self.bytes -= held.bytes)
    }

    /// Also those rights that answers to calls in flight will bring.
    pub fn give_up_rights_to_open(&mut self, shard: ShardId) {
        self.rights_given_up.insert(shard, self.last_ticket);
    }

    pub fn must_ask_to_open(&self, ino: Ino) -> bool {
        let given_up = self.rights_given_up.get(&ino.shard()).copied().unwrap_or_default();
        self.held.get(&Token::Inode(ino)).is_none_or(|held| held.right_to_open <= given_up)
    }

    fn distrust_calls(&mut self, token: &Token) {
        if !self.calls.is_empty() {
            self.let_go.insert(token.clone(), self.last_ticket);
            self.let_go_order.push_back((self.last_ticket, token.clone()));
        }
    }

    /// Returns what [`Tokens::end_change`] needs, or `None` if the name is being changed already, so
    /// that neither answer can be trusted to be the later one.
    pub fn begin_change(&mut self, dir: Ino, name: &Name) -> Option<Ticket> {
        self.distrust_calls(&Token::Listing(dir));
        let names = self.changing.entry(dir).or_default();
        let alone = !names.contains(name);
        names.push(name.clone());
        alone.then_some(self.last_ticket)
    }

    /// Amends the listing to what the change's answer says of the name. That is sound only if it has
    /// been held since the change `began`, so that nobody else has changed the directory. If not,
    /// returns false, and the listing must be let go of.
    pub fn end_change(
        &mut self,
        dir: Ino,
        name: &Name,
        began: Option<Ticket>,
        now: Option<Option<Entry>>,
    ) -> bool {
        self.distrust_calls(&Token::Listing(dir));
        let names = self.changing.entry(dir).or_default();
        names.iter().position(|changing| changing == name).map(|index| names.swap_remove(index));
        if names.is_empty() {
            self.changing.remove(&dir);
        }
        let held = self.held.get_mut(&Token::Listing(dir)).filter(|held| Some(held.since) <= began);
        let (Some(Held { known: Known::Listing(listing), bytes, .. }), Some(entry)) = (held, now) else {
            return false;
        };
        let covered = listing.covers(name);
        if listing.names.remove(name).is_some() {
            *bytes -= weigh_name(name);
            self.bytes -= weigh_name(name);
        }
        if let Some(entry) = entry.filter(|_| covered) {
            listing.names.insert(name.clone(), entry);
            *bytes += weigh_name(name);
            self.bytes += weigh_name(name);
        }
        *bytes <= LISTING_BYTES_MAX
    }

    /// Takes the tokens of an answer, with their facts, and says which it took. `is_current` may know better than this table
    /// whether a grant has been overtaken.
    pub fn learn<T>(
        &mut self,
        call: Ticket,
        answer: &Answer<T>,
        now: Instant,
        is_current: impl Fn(&Token) -> Option<bool>,
    ) -> Vec<Token> {
        let mut granted = answer.tokens.clone();
        granted.retain(|token| {
            is_current(token).unwrap_or_else(|| self.let_go.get(token).is_none_or(|&last| last < call))
        });
        granted.sort();
        // A writer's token is kept with its file.
        for token in granted.iter().filter(|it| !matches!(it, Token::Times(_)) && it.write_mode().is_none()) {
            self.hold(token.clone(), answer.serial, call, now);
        }
        for token in &answer.tokens {
            if let Token::Listing(dir) = token {
                self.note_names_seen(*dir, answer, now);
            }
        }
        for fact in &answer.facts {
            match fact {
                Fact::Inode(view) => {
                    let token = Token::Inode(view.attr.ino);
                    let is_granted = |token| granted.binary_search(token).is_ok();
                    let times = Token::Times(view.attr.ino);
                    let usable_until = match view.attr.kind {
                        Kind::Directory if !is_granted(&token) || !is_granted(&times) => {
                            self.calls.get(&call).map_or(now, |&asked| asked + DIRECTORY_TIMES_AGE_MAX)
                        }
                        _ => EXACT,
                    };
                    self.learn_inode(&token, view, is_granted(&token), call, usable_until);
                    if let Some(held) = self.held.get_mut(&token).filter(|_| !view.must_ask_to_open) {
                        held.right_to_open = held.right_to_open.max(call);
                    }
                }
                Fact::Name { dir, name, entry } => {
                    self.note_names_seen(*dir, answer, now);
                    let token = Token::Name(*dir, name.clone());
                    if let Some(held) = self.held.get_mut(&token)
                        && granted.binary_search(&token).is_ok()
                    {
                        (held.known, held.was_used) = (Known::Name(*entry), true);
                    }
                }
            }
        }
        granted
    }

    /// A directory's times never lag behind the names that this node has seen in it. Otherwise a program that has waited
    /// for the last of them would see the finished directory change.
    fn note_names_seen<T>(&mut self, dir: Ino, answer: &Answer<T>, now: Instant) {
        let has_times =
            || answer.facts.iter().any(|fact| matches!(fact, Fact::Inode(view) if view.attr.ino == dir));
        if let Some(Held { known: Known::Inode(inode), .. }) = self.held.get_mut(&Token::Inode(dir))
            && inode.usable_until != EXACT
            && !has_times()
        {
            (inode.usable_until, inode.names_seen) = (now, self.last_ticket);
        }
    }

    pub fn hold(&mut self, token: Token, serial: Serial, since: Ticket, now: Instant) {
        let held = self.held.entry(token).or_insert_with(|| {
            self.bytes += TOKEN_BYTES;
            let (bytes, known) = (TOKEN_BYTES, Known::Nothing);
            Held { serial, since, right_to_open: Ticket::default(), used: now, was_used: false, bytes, known }
        });
        held.serial = held.serial.max(serial);
    }

    /// A directory's times change under its token, so a later version counts even without a grant.
    fn learn_inode(
        &mut self,
        token: &Token,
        view: &InodeView,
        granted: bool,
        call: Ticket,
        mut usable_until: Instant,
    ) {
        let Some(held) = self.held.get_mut(token) else { return };
        let names_seen =
            if let Known::Inode(known) = &held.known { known.names_seen } else { Ticket::default() };
        if call <= names_seen && usable_until != EXACT {
            usable_until = Instant::default();
        }
        let mut windows = match &mut held.known {
            Known::Inode(known) if known.latest.attr.version > view.attr.version => return,
            Known::Inode(known) if known.latest.attr.version == view.attr.version => {
                usable_until = usable_until.max(known.usable_until);
                std::mem::take(&mut known.windows)
            }
            Known::Nothing if !granted => return,
            _ => VecDeque::new(),
        };
        let latest = Rc::new(view.clone());
        windows.retain(|old| old.mapped.start < view.mapped.start || old.mapped.end > view.mapped.end);
        windows.push_front(latest.clone());
        windows.truncate(WINDOWS_PER_INODE_MAX);
        self.bytes -= held.bytes;
        held.bytes = TOKEN_BYTES + windows.iter().map(|window| weigh(window)).sum::<usize>();
        self.bytes += held.bytes;
        held.known = Known::Inode(Inode { latest, usable_until, names_seen, windows });
    }

    /// Takes from a page the names whose own tokens are among `granted`, which is sorted.
    pub fn learn_names(&mut self, dir: Ino, entries: &[(Name, Entry)], granted: &[Token]) {
        for (name, entry) in entries {
            let token = Token::Name(dir, name.clone());
            if let Some(held) = granted.binary_search(&token).ok().and_then(|_| self.held.get_mut(&token)) {
                held.known = Known::Name(Some(*entry));
            }
        }
    }

    /// Adds a page that came with the listing's token, if it joins on to what is known.
    pub fn learn_page(&mut self, dir: Ino, after: Option<&Name>, entries: &[(Name, Entry)], last: bool) {
        let Some(held) = self.held.get_mut(&Token::Listing(dir)) else { return };
        if matches!(held.known, Known::Nothing) && after.is_none() {
            held.known = Known::Listing(Listing::default());
        }
        let Known::Listing(listing) = &mut held.known else { return };
        if listing.complete || after > listing.names.keys().next_back() || held.bytes > LISTING_BYTES_MAX {
            return;
        }
        for (name, entry) in entries {
            if listing.names.insert(name.clone(), *entry).is_none() {
                held.bytes += weigh_name(name);
                self.bytes += weigh_name(name);
            }
        }
        listing.complete = last;
    }

    pub fn has(&self, token: &Token) -> bool {
        self.held.get(token).is_some()
    }

    /// Whether the name's own token says that it leads to `ino`.
    pub fn has_name(&self, dir: Ino, name: &Name, ino: Ino) -> bool {
        let known = self.held.get(&Token::Name(dir, name.clone())).map(|held| &held.known);
        matches!(known, Some(Known::Name(Some(entry))) if entry.ino == ino)
    }

    /// Whether it is held, and no program has wanted what it covers.
    pub fn is_unused(&self, token: &Token) -> bool {
        self.held.get(token).is_some_and(|held| !held.was_used)
    }

    pub fn get(&mut self, token: &Token, now: Instant) -> Option<&mut Held> {
        let held = self.held.get_mut(token)?;
        (held.used, held.was_used) = (now, true);
        Some(held)
    }

    /// With `offset`, only a view whose window holds it.
    pub fn inode(&mut self, ino: Ino, offset: Option<u64>, now: Instant) -> Option<Rc<InodeView>> {
        let Known::Inode(inode) = &self.get(&Token::Inode(ino), now)?.known else { return None };
        match offset {
            _ if now >= inode.usable_until => None,
            Some(offset) if offset < inode.latest.attr.size => {
                inode.windows.iter().find(|window| window.mapped.contains(&offset)).cloned()
            }
            _ => Some(inode.latest.clone()),
        }
    }

    pub fn has_exact_times(&self, ino: Ino) -> bool {
        matches!(self.held.get(&Token::Inode(ino)), Some(Held { known: Known::Inode(it), .. }) if it.usable_until == EXACT)
    }

    /// The cleaner moves bytes without a recall, so an extent map can age under its token.
    pub fn forget_extents(&mut self, ino: Ino) {
        if let Some(Held { known: Known::Inode(inode), .. }) = self.held.get_mut(&Token::Inode(ino)) {
            inode.windows.clear();
        }
    }

    /// What the name leads to, and the token that says so.
    pub fn name(&mut self, dir: Ino, name: &Name, now: Instant) -> Option<(Option<Entry>, Token)> {
        let token = Token::Name(dir, name.clone());
        if let Some(Held { known: Known::Name(entry), .. }) = self.get(&token, now) {
            return Some((*entry, token));
        }
        if self.changing.get(&dir).is_some_and(|names| names.contains(name)) {
            return None;
        }
        let token = Token::Listing(dir);
        let Known::Listing(listing) = &self.get(&token, now)?.known else { return None };
        listing.covers(name).then(|| (listing.names.get(name).copied(), token))
    }

    pub fn page(&mut self, dir: Ino, after: Option<&Name>, limit: usize, now: Instant) -> Option<Page> {
        if self.changing.contains_key(&dir) {
            return None;
        }
        let Known::Listing(listing) = &self.get(&Token::Listing(dir), now)?.known else { return None };
        let mut rest =
            listing.names.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let entries: Vec<_> = rest.by_ref().take(limit).map(|(name, entry)| (name.clone(), *entry)).collect();
        let last = listing.complete && rest.next().is_none();
        (last || !entries.is_empty()).then_some((entries, last))
    }

    /// The last name of a listing that is held in part, if a further page would push nothing else out.
    pub fn end_of_partial_listing(&self, dir: Ino) -> Option<Name> {
        let Held { known: Known::Listing(listing), bytes, .. } = self.held.get(&Token::Listing(dir))? else {
            return None;
        };
        let has_room = *bytes < LISTING_BYTES_MAX && self.bytes < CACHE_BYTES_MAX / 4 * 3;
        listing.names.keys().next_back().filter(|_| has_room && !listing.complete).cloned()
    }

    /// Searches everything that is held.
    pub fn name_of(&self, ino: Ino) -> Option<(Ino, Name)> {
        self.held.iter().find_map(|(token, held)| match (token, &held.known) {
            (Token::Name(dir, name), Known::Name(Some(entry))) if entry.ino == ino => {
                Some((*dir, name.clone()))
            }
            (Token::Listing(dir), Known::Listing(listing)) => {
                listing.names.iter().find(|(_, entry)| entry.ino == ino).map(|(name, _)| (*dir, name.clone()))
            }
            _ => None,
        })
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.held.shards().collect()
    }

    pub fn maps_in(&self, shard: ShardId) -> impl Iterator<Item = &Token> {
        self.held.keys_in(shard, Token::Map(Ino(0))..=Token::Map(Ino(u64::MAX)))
    }

    pub fn has_any_in(&self, shard: ShardId) -> bool {
        self.held.has_any_in(shard)
    }

    /// Unlike [`Tokens::let_go`], this does not stop calls in flight from bringing the tokens back. So their manager
    /// must not be told that they are gone.
    pub fn take_shard(&mut self, shard: ShardId) -> BTreeMap<Token, Held> {
        let taken = self.held.take_shard(shard);
        self.bytes -= taken.values().map(|held| held.bytes).sum::<usize>();
        taken
    }

    pub fn unused_for(&self, idle: Duration, now: Instant) -> Vec<Token> {
        self.held.iter().filter(|(_, held)| now - held.used >= idle).map(|(token, _)| token.clone()).collect()
    }

    pub fn is_over_bound(&self) -> bool {
        self.bytes > CACHE_BYTES_MAX
    }

    /// The sixteenth of the tokens that were used longest ago, if the table is over its bound.
    pub fn least_recently_used(&self) -> Vec<Token> {
        if !self.is_over_bound() {
            return Vec::new();
        }
        // The kernel uses pages without telling us, so they go last.
        let age = |token: &Token, held: &Held| (matches!(token, Token::Map(_) | Token::Size(_)), held.used);
        let mut by_age: Vec<_> = self.held.iter().map(|(token, held)| (age(token, held), token)).collect();
        let last = by_age.len() / 16;
        by_age.select_nth_unstable_by_key(last, |&(age, _)| age);
        let mut oldest: Vec<_> = by_age[..=last].iter().map(|&(_, token)| token.clone()).collect();
        oldest.sort_unstable();
        oldest
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }
}

fn weigh(view: &InodeView) -> usize {
    let inline = |extent: &Extent| if let Data::Inline(bytes) = &extent.data { bytes.len() } else { 0 };
    size_of::<InodeView>()
        + view.extents.iter().map(|extent| size_of::<Extent>() + inline(extent)).sum::<usize>()
        + view.xattrs.iter().map(|(name, value)| TOKEN_BYTES + name.len() + value.len()).sum::<usize>()
}

fn weigh_name(name: &Name) -> usize {
    2 * size_of::<(Name, Entry)>() + name.as_bytes().len()
}
