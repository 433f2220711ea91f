//! Scenes, saved as artists' tools save them: a draft, closed and then renamed into place. Each name
//! has a twin, mostly in another directory, and scenes are moved between the two.

use super::Worker;
use crate::content::Mark;
use crate::history::Place;
use crate::{Access, Call, Fault, Line, Mount, Reply};

pub(super) const DIRS: [&str; 3] = ["a", "b", "c"];
/// The directories of each pair's two names.
const PAIRS: [[usize; 2]; (Place::FIRST_LINK + Place::LINKS) as usize] =
    [[0, 0], [0, 1], [1, 2], [2, 0], [1, 0], [2, 2], [0, 1]];

fn places() -> impl Iterator<Item = Place> {
    (0..Place::FIRST_LINK).flat_map(|pair| [0, 1].map(|side| Place { pair, side }))
}

pub(super) fn dir(place: Place) -> &'static str {
    DIRS[PAIRS[usize::from(place.pair)][usize::from(place.side)]]
}

fn name(place: Place) -> String {
    format!("scene{}.{}", place.pair, place.side)
}

pub(super) fn path(place: Place) -> String {
    format!("{}/{}", dir(place), name(place))
}

pub(super) fn draft(beside: Place, mark: Mark) -> String {
    format!("{}/draft{:x}", dir(beside), mark.0)
}

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) fn any_place(&self) -> Place {
        Place { pair: self.below(Place::FIRST_LINK.into()) as u8, side: self.below(2) as u8 }
    }

    pub(super) async fn change_scene(&self) -> Result<(), Fault> {
        let (at, mount, replace) = (self.any_place(), &self.mount, !self.one_in(4));
        let (here, twin) = (path(at), path(Place { side: 1 - at.side, ..at }));
        match self.below(8) {
            0 | 1 => self.record(Call::Move { from: at, replace }, mount.rename(&here, &twin, replace)).await,
            2 => self.record(Call::Remove { at }, mount.unlink(&here)).await,
            3 => {
                let create = async { mount.open(&here, Access::Create).await.map(drop) };
                self.record(Call::Publish { to: at, mark: Mark::BLANK, replace: false }, create).await
            }
            _ => return self.save_scene(at, replace).await,
        }
        .map(drop)
    }

    async fn save_scene(&self, to: Place, replace: bool) -> Result<(), Fault> {
        let (mark, here) = (self.fresh_mark(self.plan.file_bytes_max), path(to));
        let draft = draft(if self.one_in(3) { self.any_place() } else { to }, mark);
        if let Err(fault) = self.must("write a draft", self.write_file(&draft, mark)).await {
            drop(self.mount.unlink(&draft).await);
            return Err(fault);
        }
        let (call, by_link) = (Call::Publish { to, mark, replace }, !replace && self.one_in(2));
        let reply = match by_link {
            true => self.record(call, self.mount.link(&draft, &here)).await?,
            false => self.record(call, self.mount.rename(&draft, &here, replace)).await?,
        };
        if by_link || reply != Reply::Done {
            return self.must("remove a draft", self.mount.unlink(&draft)).await;
        }
        let gone = async {
            match self.mount.stat(&draft).await {
                Ok(_) => Ok(Reply::Absurd(format!("{draft} is still there after its rename"))),
                Err(Fault::NotFound) => Ok(Reply::Done),
                Err(fault) => Err(fault),
            }
        };
        self.record(Call::Step("look for a renamed draft".into()), gone).await.map(drop)
    }

    pub(super) async fn read_scene(&self) -> Result<(), Fault> {
        let at = self.any_place();
        match self.below(6) {
            0 => self.list_scenes(dir(at)).await,
            1 | 2 => self.record(Call::Exists { at }, self.mount.stat(&path(at))).await.map(drop),
            slow => self.load_scene(at, slow == 3).await,
        }
    }

    pub(super) async fn list_scenes(&self, listed: &str) -> Result<(), Fault> {
        let began = self.mount.now();
        let names = self.must("list", self.mount.list(listed)).await?;
        for at in places().filter(|&at| dir(at) == listed) {
            let found = if names.contains(&name(at)) { Ok(Reply::Done) } else { Err(Fault::NotFound) };
            self.end(self.begin_at(began, Call::Exists { at }), self.mount.now(), found)?;
        }
        Ok(())
    }

    /// A `slow` reader gives others time to replace or remove the file that it has open.
    async fn load_scene(&self, at: Place, slow: bool) -> Result<(), Fault> {
        let pending = self.begin(Call::Load { at });
        let file = self.mount.open(&path(at), Access::Read).await;
        let opened = self.mount.now();
        let file = match file {
            Ok(file) => file,
            Err(fault) => return self.end(pending, opened, Err(fault)).map(drop),
        };
        for _ in 0..if slow { 4 } else { 0 } {
            self.linger().await;
        }
        let contents = self.must("read an open scene", self.read_file(&file)).await;
        self.end(pending, opened, Ok(contents.clone().unwrap_or(Reply::Done)))?;
        contents.map(drop)
    }

    pub(super) async fn audit_scenes(&self) -> Result<(), Fault> {
        for at in places() {
            self.load_scene(at, false).await?;
        }
        for dir in DIRS {
            self.list_scenes(dir).await?;
        }
        Ok(())
    }
}
