//! A sparse file in memory, twice over: as the page cache has it, and as the platter has it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

pub(crate) const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;

type Page = [u8; PAGE_BYTES];

#[derive(Clone, Default)]
struct Contents {
    size: u64,
    pages: BTreeMap<u64, Arc<Page>>,
}

impl Contents {
    fn page_mut(&mut self, number: u64) -> &mut Page {
        Arc::make_mut(self.pages.entry(number).or_insert_with(|| Arc::new([0; PAGE_BYTES])))
    }

    /// Returns the pages that changed.
    fn zero(&mut self, range: Range<u64>) -> Vec<u64> {
        let page_bytes = PAGE_BYTES as u64;
        let numbers = range.start / page_bytes..range.end.div_ceil(page_bytes);
        let touched: Vec<u64> = self.pages.range(numbers).map(|(&number, _)| number).collect();
        for &number in &touched {
            let from = range.start.saturating_sub(number * page_bytes) as usize;
            match from..(range.end - number * page_bytes).min(page_bytes) as usize {
                part if part.len() == PAGE_BYTES => drop(self.pages.remove(&number)),
                part => self.page_mut(number)[part].fill(0),
            }
        }
        touched
    }
}

#[derive(Clone, Default)]
pub(crate) struct Inode {
    cached: Contents,
    durable: Contents,
    dirty: BTreeSet<u64>,
}

/// Cuts a run of bytes at page boundaries: each part's page, its start there, and its place in the run.
fn parts(offset: u64, len: usize) -> impl Iterator<Item = (u64, usize, Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = (at % PAGE_BYTES as u64) as usize;
        let run = done..len.min(done + PAGE_BYTES - start);
        done = run.end;
        (!run.is_empty()).then_some((at / PAGE_BYTES as u64, start, run))
    })
}

impl Inode {
    pub(crate) fn size(&self) -> u64 {
        self.cached.size
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        (self.cached.pages.len() * PAGE_BYTES) as u64
    }

    pub(crate) fn growth_bytes(&self, offset: u64, len: usize) -> u64 {
        let new = parts(offset, len).filter(|(number, ..)| !self.cached.pages.contains_key(number));
        (new.count() * PAGE_BYTES) as u64
    }

    pub(crate) fn set_size(&mut self, size: u64) {
        if size < self.cached.size {
            self.punch_hole(size..u64::MAX);
        }
        self.cached.size = size;
    }

    pub(crate) fn punch_hole(&mut self, range: Range<u64>) {
        self.dirty.extend(self.cached.zero(range));
    }

    pub(crate) fn read(&self, offset: u64, buffer: &mut [u8]) {
        for (number, start, run) in parts(offset, buffer.len()) {
            let part = &mut buffer[run];
            match self.cached.pages.get(&number) {
                Some(page) => part.copy_from_slice(&page[start..start + part.len()]),
                None => part.fill(0),
            }
        }
    }

    pub(crate) fn write(&mut self, offset: u64, bytes: &[u8]) {
        for (number, start, run) in parts(offset, bytes.len()) {
            self.cached.page_mut(number)[start..start + run.len()].copy_from_slice(&bytes[run.clone()]);
            self.cached.size = self.cached.size.max(offset + run.end as u64);
            self.dirty.insert(number);
        }
    }

    pub(crate) fn sync(&mut self) {
        for number in std::mem::take(&mut self.dirty) {
            match self.cached.pages.get(&number) {
                Some(page) => self.durable.pages.insert(number, page.clone()),
                None => self.durable.pages.remove(&number),
            };
        }
        self.durable.size = self.cached.size;
    }

    /// As on Linux, pages that could not be written are marked clean and never tried again.
    pub(crate) fn fail_sync(&mut self, random: &mut fastrand::Rng) {
        self.dirty.retain(|_| random.bool());
    }

    /// Of the unsynced sectors, none survives, or all, or the first few, or any.
    pub(crate) fn lose_power(&mut self, random: &mut fastrand::Rng) {
        let sectors = self.dirty.len() * PAGE_BYTES / SECTOR_BYTES;
        let (mut budget, survival) = match random.u8(0..5) {
            0 | 1 => (0, 0.0),
            2 => (sectors, 1.0),
            3 => (random.usize(0..=sectors), 1.0),
            _ => (sectors, 0.5),
        };
        if survival > 0.0 && random.u8(0..4) > 0 {
            self.durable.size = self.cached.size;
        }
        for number in std::mem::take(&mut self.dirty) {
            let page = self.cached.pages.get(&number).map_or(&[0; PAGE_BYTES], |page| &**page);
            for sector in (0..PAGE_BYTES).step_by(SECTOR_BYTES).map(|start| start..start + SECTOR_BYTES) {
                if budget > 0 && random.f64() < survival {
                    budget -= 1;
                    self.durable.page_mut(number)[sector.clone()].copy_from_slice(&page[sector]);
                }
            }
        }
        self.durable.zero(self.durable.size..u64::MAX);
        self.cached = self.durable.clone();
    }

    /// Picks among pages that hold something, since most of a sparse file does not matter.
    pub(crate) fn flip_bit(&mut self, random: &mut fastrand::Rng) -> bool {
        let written = self.cached.pages.iter().filter(|(_, page)| page.iter().any(|&byte| byte != 0));
        let written: Vec<_> = written.collect();
        let Some((&number, page)) = random.choice(written) else { return false };
        let byte = random.usize(0..=page.iter().rposition(|&byte| byte != 0).unwrap_or(0));
        let bit = 1 << random.u8(0..8);
        self.cached.page_mut(number)[byte] ^= bit;
        if self.durable.pages.contains_key(&number) {
            self.durable.page_mut(number)[byte] ^= bit;
        }
        true
    }
}
