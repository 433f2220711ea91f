//! Symbolic links that are pointed anew, as a "latest" link is, while others read and follow them.

use super::{Worker, scenes};
use crate::content::Mark;
use crate::history::Place;
use crate::{Call, Fault, Line, Mount, Reply};

/// A target may have 4,095 bytes.
const PADDING_BYTES_MAX: u64 = 3800;
const SPELLING: [&str; 2] = ["./", ".//"];

/// Spells the mark, and leads to the link's own directory.
fn target(mark: Mark) -> String {
    let bits: String = (0..u64::BITS).map(|bit| SPELLING[(mark.0 >> bit & 1) as usize]).collect();
    format!("{bits}.{}", "/".repeat(mark.cells() as usize))
}

fn mark_of(text: &str) -> Result<Mark, String> {
    let bits = text.split('.').skip(1).zip(0..u64::BITS);
    let mark = Mark(bits.map(|(slashes, bit)| u64::from(slashes.len() == 2) << bit).sum());
    (target(mark) == text).then_some(mark).ok_or_else(|| format!("a link to {text:.300}"))
}

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) fn any_link(&self) -> Place {
        Place { pair: Place::FIRST_LINK + self.below(Place::LINKS.into()) as u8, side: self.below(2) as u8 }
    }

    pub(super) async fn use_link(&self) -> Result<(), Fault> {
        let (at, mount) = (self.any_link(), &self.mount);
        let (here, twin) = (scenes::path(at), scenes::path(Place { side: 1 - at.side, ..at }));
        let padding = 1 + self.below(if self.one_in(4) { PADDING_BYTES_MAX } else { 1 });
        let mark = Mark::fresh(&mut self.random.borrow_mut(), padding);
        let publish = |replace| Call::Publish { to: at, mark, replace };
        match self.below(12) {
            0 => self.record(Call::Move { from: at, replace: true }, mount.rename(&here, &twin, true)).await,
            1 => self.record(Call::Remove { at }, mount.unlink(&here)).await,
            2 => self.record(publish(false), mount.symlink(&target(mark), &here)).await,
            3 | 4 => {
                let draft = scenes::draft(at, mark);
                self.must("write a link", mount.symlink(&target(mark), &draft)).await?;
                self.record(publish(true), mount.rename(&draft, &here, true)).await
            }
            _ => return self.look_at_link(at).await,
        }
        .map(drop)
    }

    pub(super) async fn look_at_link(&self, at: Place) -> Result<(), Fault> {
        if self.one_in(3) {
            let follow = async { self.mount.stat(&scenes::path(at)).await.map(drop) };
            return self.record(Call::Exists { at }, follow).await.map(drop);
        }
        self.read_link(at).await
    }

    async fn read_link(&self, at: Place) -> Result<(), Fault> {
        let read = async {
            Ok(mark_of(&self.mount.read_link(&scenes::path(at)).await?)
                .map_or_else(Reply::Garbage, Reply::Holds))
        };
        self.record(Call::Load { at }, read).await.map(drop)
    }

    pub(super) async fn audit_links(&self) -> Result<(), Fault> {
        for pair in Place::FIRST_LINK..Place::FIRST_LINK + Place::LINKS {
            for side in 0..2 {
                self.read_link(Place { pair, side }).await?;
            }
        }
        Ok(())
    }
}
