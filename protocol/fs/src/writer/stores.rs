//! Saving stores to a shared mapping, so that no byte is changed that no program stored to.
//!
//! A few runs of stored bytes are written as they are. But an array of integers has a thousand runs in a page, and each
//! would become an extent. Such pages are laid over the committed bytes and written whole, on the condition that those
//! bytes have not been replaced by the time of the commit. Where others keep writing, the runs are written after all,
//! so that nobody starves.
//!
//! A batch of stores holds nothing else. It is committed alone, in as many *rounds* as its writes need.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use larkfs_base::{Bytes, Ino, KIB};
use larkfs_cache::Location;
use larkfs_host::{Lane, Work};
use larkfs_meta::{Extent, FILE_BYTES_MAX, InodeView, Refusal, Revocation, WRITES_PER_COMMIT_MAX};

use super::{EDIT_CHARGE_BYTES_MIN, STUCK_RETRY_PAUSE, Writer};
use crate::files::File;
use crate::files::buffer::{Edit, Round};
use crate::files::stores::{StoredPage, Stores};
use crate::reader::Plan;
use crate::{Error, Place, Result};

/// Adjacent pages with no more runs than this are written as those runs.
const FEW_RUNS: usize = 8;
/// From this many refusals in a row on, a page that has changed since the last try is written as its runs. The first
/// may be due only to a cached map of extents that the cleaner has moved.
const REFUSALS_BEFORE_AVOIDING: u32 = 2;
/// From this many on, every page of the round is.
const REFUSALS_MAX: u32 = 8;
const FETCHES_MAX: usize = 8;
/// More than this is compared outside the node's lock.
const COMPARED_IN_PLACE_BYTES_MAX: usize = 16 * KIB;

type Pages = Vec<(u64, StoredPage)>;

/// Adjacent pages that are written in one way.
struct Stretch {
    pages: Pages,
    /// The committed extents that they are laid over. With `None`, only their runs are written.
    base: Option<Vec<Extent>>,
}

impl Writer {
    pub async fn write_stores(&self, ino: Ino, offset: u64, old: Bytes, new: Bytes) -> Result<()> {
        assert_eq!(old.len(), new.len());
        let (host, file) = (self.session.host(), self.files.file(ino).ok_or(Error::BadHandle)?);
        // The kernel does not say who has stored. It was somebody who has the file open for reading and writing.
        let check_mappers = || {
            self.session.sync_lease();
            let mappers = self.files.mappers(&file);
            mappers.iter().try_for_each(|opened| self.session.check_user(opened.user))?;
            Ok::<_, Error>(mappers)
        };
        let buffered = async {
            if offset.saturating_add(new.len() as u64) > FILE_BYTES_MAX {
                return Err(Refusal::FileTooLarge.into());
            }
            let (len, compare) = (new.len(), move || Stores::between(offset, &old, &new));
            let stores = match len <= COMPARED_IN_PLACE_BYTES_MAX {
                true => compare(),
                false => host.blocking(Lane::Compute, compare).await,
            };
            // Two holders that add one to the same count store the same bytes, and the later has lost its lock.
            check_mappers()?;
            if stores.0.is_empty() {
                self.owe_stamp(&file);
                return Ok(());
            }
            // The marks take as much memory as the bytes.
            let room = self.wait_for_room(&file, (2 * stores.bytes()).max(EDIT_CHARGE_BYTES_MIN)).await?;
            let users = check_mappers()?.into_iter().filter_map(|opened| opened.user);
            host.charge(Work::Bytes(stores.bytes()));
            self.buffer_data(&file, None, users, Edit::Stores(stores), room, Revocation::Nothing);
            Ok(())
        };
        buffered.await.inspect_err(|&error| self.session.lose_stores(&file, error))
    }

    /// See [`Kernel::drain`](crate::Kernel::drain).
    pub async fn collect_stores(&self, ino: Ino) {
        if self.files.may_be_mapped_for_writing(ino) {
            self.session.kernel().drain(ino).await;
        }
    }

    /// [`Writer::collect_stores`] for every file.
    pub async fn collect_all_stores(&self) {
        join_all(self.files.all().iter().map(|file| self.collect_stores(file.ino))).await;
    }

    pub fn files_that_may_have_stores(&self) -> impl Iterator<Item = Ino> {
        self.files.all().into_iter().map(|file| file.ino).filter(|&ino| self.session.may_have_stores(ino))
    }

    /// Decides what the next commit of a batch of stores writes. Earlier batches must first be committed, because they
    /// may change the same pages.
    pub(super) async fn prepare_round(&self, file: &File, number: u64) {
        let is_first = || file.buffer.borrow().batches.front().is_none_or(|first| first.number >= number);
        file.changed.wait_until(is_first).await;
        let (pages, refusals, last) = {
            let mut buffer = file.buffer.borrow_mut();
            let Some(batch) = buffer.batch(number) else { return };
            (
                Vec::from_iter(batch.stores().cloned().unwrap_or_default().0),
                batch.refusals,
                batch.round.take().unwrap_or_default(),
            )
        };
        self.session.host().charge(Work::Items(pages.len()));
        let (mut busy, mut fetches) = (last.busy_pages.clone(), 0);
        let round = loop {
            if refusals > 0 || fetches > 0 {
                self.session.forget_extents(file.ino);
            }
            let may_merge = refusals < REFUSALS_MAX && fetches < FETCHES_MAX;
            let expected = if refusals >= REFUSALS_BEFORE_AVOIDING { last.expected() } else { Vec::new() };
            // Merging makes the commit fail if the bytes are changed after they have been checked.
            let few_runs = may_merge.then_some(FEW_RUNS);
            let stretches = self.choose_stretches(file.ino, &pages, few_runs, &expected, &mut busy).await;
            match self.merge(stretches).await {
                Some(round) => break Round { busy_pages: busy, ..round },
                None => fetches += 1,
            }
            self.session.host().sleep(STUCK_RETRY_PAUSE).await;
        };
        if let Some(batch) = file.buffer.borrow_mut().batch(number) {
            batch.round = Some(round);
        }
    }

    /// Takes as many of the `pages` as fit in one commit. Those that are no longer as the last round `expected` them
    /// are added to the `busy` ones. Adjacent pages are merged if they have more than `few_runs`, and never without that.
    async fn choose_stretches(
        &self,
        ino: Ino,
        pages: &[(u64, StoredPage)],
        few_runs: Option<usize>,
        expected: &[(Range<u64>, &[Extent])],
        busy: &mut BTreeSet<u64>,
    ) -> Vec<Stretch> {
        let (mut stretches, mut room, mut window) = (Vec::new(), WRITES_PER_COMMIT_MAX, None);
        for adjacent in pages.chunk_by(|one, next| range_of(one).end == next.0) {
            self.session.host().charge(Work::RecordsRead(adjacent.len()));
            let known = match few_runs.is_some_and(|few| new_runs(adjacent).sum::<usize>() > few) {
                true => self.committed_extents(ino, span_of(adjacent), &mut window).await,
                false => None,
            };
            let (extents, known_to) = known.as_ref().map_or((&[][..], u64::MAX), |(it, to)| (it, *to));
            let mut is_merged = |page| {
                let range = range_of(page);
                let under = within(extents, &range);
                let before = expected.get(expected.partition_point(|(it, _)| it.end < range.end));
                if before
                    .is_some_and(|(it, before)| it.start <= range.start && within(before, &range) != under)
                {
                    busy.insert(range.start);
                }
                known.is_some() && under.len() < WRITES_PER_COMMIT_MAX / 2 && !busy.contains(&range.start)
            };
            let known_pages = adjacent.partition_point(|page| range_of(page).end <= known_to).max(1);
            let ways = Vec::from_iter(adjacent[..known_pages].iter().map(&mut is_merged));
            let mut rest = adjacent;
            for way in ways.chunk_by(|one, next| one == next) {
                let (pages, is_merged) = (&rest[..way.len()], way[0]);
                let costs =
                    if is_merged { costs_of_merging(pages, extents) } else { new_runs(pages).collect() };
                let taken =
                    costs.iter().map_while(|&cost| room.checked_sub(cost).map(|left| room = left)).count();
                let base = is_merged.then(|| within(extents, &span_of(&pages[..taken])));
                stretches.extend((taken > 0).then(|| Stretch { pages: pages[..taken].to_vec(), base }));
                rest = &rest[taken..];
                if taken < pages.len() {
                    break;
                }
            }
            if !rest.is_empty() {
                break;
            }
        }
        stretches
    }

    /// The extents of `range`, and how far they are known: not much further than one commit can name. They need not be
    /// of one version, since the manager checks them. `window` is the last part of the map that was seen.
    pub(super) async fn committed_extents(
        &self,
        ino: Ino,
        range: Range<u64>,
        window: &mut Option<Rc<InodeView>>,
    ) -> Option<(Vec<Extent>, u64)> {
        let (mut extents, mut at) = (Vec::new(), range.start);
        while at < range.end && extents.len() < WRITES_PER_COMMIT_MAX {
            if !window.as_ref().is_some_and(|view| view.mapped.contains(&at)) {
                *window = self.metadata.inode(ino, Some(at)).await.ok();
            }
            let view = window.as_ref().filter(|view| view.mapped.contains(&at))?;
            let end = range.end.min(view.mapped.end);
            extents.extend(within(&view.extents, &(at..end)));
            at = end;
        }
        self.session.host().charge(Work::RecordsRead(extents.len()));
        Some((extents, at))
    }

    /// Returns `None` if some of the committed bytes cannot be fetched.
    async fn merge(&self, stretches: Vec<Stretch>) -> Option<Round> {
        let host = self.session.host();
        let fetch = async |stretch: &Stretch| {
            let range = span_of(&stretch.pages);
            let mut plan = Plan::new(range.clone(), if stretch.base.is_some() { range.end } else { 0 });
            plan.add_extents(stretch.base.as_deref().unwrap_or_default(), range);
            plan.fetch(host, &self.cache, Location::Trusted).await.ok()
        };
        let committed: Vec<_> =
            join_all(stretches.iter().map(fetch)).await.into_iter().collect::<Option<_>>()?;
        let merge = move || {
            let mut round = Round::default();
            for (Stretch { pages, base }, committed) in stretches.into_iter().zip(committed) {
                let range = span_of(&pages);
                round.end = range.end;
                let Some(base) = base else {
                    round.edits.extend(runs_of(&pages));
                    continue;
                };
                let mut bytes = committed.pieces().concat();
                pages.iter().for_each(|(at, page)| page.paint(0, &mut bytes[(at - range.start) as usize..]));
                let put = Edit::Put(Place::Within(range.start), Bytes::from(bytes).into());
                round.edits.extend([Edit::Expect(range, base), put]);
            }
            round
        };
        Some(host.blocking(Lane::Compute, merge).await)
    }
}

fn range_of((offset, page): &(u64, StoredPage)) -> Range<u64> {
    *offset..offset + page.bytes.len() as u64
}

/// Of adjacent pages.
fn span_of(pages: &[(u64, StoredPage)]) -> Range<u64> {
    pages.first().zip(pages.last()).map_or(0..0, |(first, last)| first.0..range_of(last).end)
}

fn within(extents: &[Extent], range: &Range<u64>) -> Vec<Extent> {
    let first = extents.partition_point(|extent| extent.end() <= range.start);
    extents[first..].iter().map_while(|extent| extent.clip(range.clone())).collect()
}

/// For each of some adjacent pages, how many runs begin in it.
fn new_runs(pages: &[(u64, StoredPage)]) -> impl Iterator<Item = usize> {
    let is_continued = |index: usize| index > 0 && pages[index - 1].1.runs_into(&pages[index].1);
    (0..pages.len()).map(move |index| pages[index].1.run_count - usize::from(is_continued(index)))
}

/// What each of some adjacent pages adds to a commit. Together they take a condition, its extents, and one write.
fn costs_of_merging(pages: &[(u64, StoredPage)], extents: &[Extent]) -> Vec<usize> {
    let before = |offset| extents.partition_point(|extent| extent.offset < offset);
    let costs = pages.iter().map(range_of).map(|page| before(page.end) - before(page.start));
    costs.enumerate().map(|(index, cost)| cost + if index == 0 { 3 } else { 0 }).collect()
}

/// One write for each run of stored bytes in adjacent pages.
fn runs_of(pages: &[(u64, StoredPage)]) -> impl Iterator<Item = Edit> + use<> {
    let mut runs = Vec::<(u64, Vec<u8>)>::new();
    for (offset, page) in pages {
        for run in page.runs() {
            let start = offset + run.start as u64;
            match runs.last_mut().filter(|(last, bytes)| last + bytes.len() as u64 == start) {
                Some((_, bytes)) => bytes.extend(&page.bytes[run]),
                None => runs.push((start, page.bytes[run].to_vec())),
            }
        }
    }
    runs.into_iter().map(|(offset, bytes)| Edit::Put(Place::Within(offset), Bytes::from(bytes).into()))
}
