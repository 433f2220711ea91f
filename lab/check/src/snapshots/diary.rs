//! Keeping diaries. After a call has failed, a diary's last step is in doubt, and its writer begins another.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::{Record, Tree, digest};
use crate::{Access, Fault, Mount, Nanos};

/// Its size is the number of the step that last set it.
const BOOKMARK: &str = "bookmark";
const NAMES_MAX: usize = 14;
/// Few enough for a kernel to pass on in one piece.
const WRITE_BYTES_MAX: usize = 40_000;

pub(super) struct Diary {
    pub root: PathBuf,
    pub steps: Vec<Step>,
}

#[derive(Debug)]
pub(super) struct Step {
    #[expect(dead_code, reason = "it is printed as evidence")]
    pub action: Action,
    pub began: Nanos,
    /// The end of time, while it is in doubt.
    pub ended: Nanos,
    /// Of the tree that it leaves.
    pub digest: u64,
    /// Another diary, and how many of its steps the writer has just seen.
    pub cause: Option<(usize, usize)>,
}

#[derive(Debug, Clone)]
pub(super) enum Action {
    Mkdir(String),
    Create(String),
    Write { path: String, offset: usize, len: usize, seed: u64 },
    Truncate(String, usize),
    Link(String, String),
    Rename(String, String),
    Unlink(String),
    Rmdir(String),
}

/// Each name leads to a directory, or to a file by its number.
#[derive(Default)]
struct Model {
    names: BTreeMap<String, Option<usize>>,
    files: Vec<(Vec<u8>, u64)>,
}

fn noise(len: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

impl Model {
    /// For the step that is so many from the start.
    fn draw(&self, root: &str, number: usize, random: &mut fastrand::Rng) -> Option<Action> {
        let bookmark = format!("{root}/{BOOKMARK}");
        match number {
            1 => return Some(Action::Mkdir(root.into())),
            2 => return Some(Action::Create(bookmark)),
            _ => {}
        }
        let mut any = |is_file: bool| {
            let fitting =
                self.names.iter().filter(|&(path, it)| it.is_some() == is_file && *path != bookmark);
            random.choice(Vec::from_iter(fitting)).map(|(path, _)| path.clone())
        };
        let (file, other, dir, parent) =
            (any(true), any(true), any(false).filter(|it| it != root), any(false)?);
        let fresh = format!("{parent}/{number}");
        let extra = (self.names.len() < NAMES_MAX).then(|| fresh.clone());
        let [offset, len] = [(); 2].map(|()| random.usize(1..WRITE_BYTES_MAX) >> random.u8(..5));
        Some(match random.u8(..16) {
            0 => Action::Mkdir(extra?),
            1 | 2 => Action::Create(extra?),
            3 => Action::Link(file?, extra?),
            4 => Action::Unlink(file?),
            5 => Action::Rmdir(dir.filter(|dir| self.below(dir).len() == 1)?),
            6 => Action::Rename(dir.filter(|dir| !Path::new(&fresh).starts_with(dir))?, fresh),
            7 => Action::Rename(file?, fresh),
            8 => Action::Rename(
                file.clone()?,
                other.filter(|it| Some(self.names[it]) != file.map(|it| self.names[&it]))?,
            ),
            9 => Action::Truncate(file?, offset),
            10..13 => Action::Write { path: file?, offset, len: len + 1, seed: random.u64(..) },
            _ => Action::Truncate(bookmark, number),
        })
    }

    /// With `top` itself.
    fn below(&self, top: &str) -> Vec<String> {
        self.names.keys().filter(|path| Path::new(path).starts_with(top)).cloned().collect()
    }

    fn apply(&mut self, action: Action) {
        match action {
            Action::Mkdir(path) => _ = self.names.insert(path, None),
            Action::Create(path) => {
                self.names.insert(path, Some(self.files.len()));
                self.files.push((Vec::new(), digest(&b""[..])));
            }
            Action::Write { path, offset, len, seed } => self.edit(&path, |bytes| {
                bytes.resize(bytes.len().max(offset + len), 0);
                bytes[offset..][..len].copy_from_slice(&noise(len, seed));
            }),
            Action::Truncate(path, size) => self.edit(&path, |bytes| bytes.resize(size, 0)),
            Action::Link(from, to) => _ = self.names.insert(to, self.names[&from]),
            Action::Rename(from, to) => {
                for path in self.below(&from) {
                    let moved = self.names.remove(&path).flatten();
                    self.names.insert(path.replacen(&from, &to, 1), moved);
                }
            }
            Action::Unlink(path) | Action::Rmdir(path) => _ = self.names.remove(&path),
        }
    }

    fn edit(&mut self, path: &str, edit: impl FnOnce(&mut Vec<u8>)) {
        let (bytes, sum) = &mut self.files[self.names[path].expect("it is a file")];
        edit(bytes);
        *sum = digest(&bytes[..]);
    }

    fn tree(&self) -> Tree {
        self.names.iter().map(|(path, file)| (path.into(), file.map(|it| self.files[it].1))).collect()
    }
}

async fn carry_out(mount: &impl Mount, action: &Action) -> Result<(), Fault> {
    match action {
        Action::Mkdir(path) => mount.mkdir(path).await,
        Action::Create(path) => mount.close(mount.open(path, Access::Create).await?).await,
        &Action::Write { ref path, offset, len, seed } => {
            let file = mount.open(path, Access::Write).await?;
            mount.write(&file, offset as u64, noise(len, seed)).await?;
            mount.close(file).await
        }
        Action::Truncate(path, size) => {
            let file = mount.open(path, Access::Write).await?;
            mount.truncate(&file, *size as u64).await?;
            mount.close(file).await
        }
        Action::Link(from, to) => mount.link(from, to).await,
        Action::Rename(from, to) => mount.rename(from, to, true).await,
        Action::Unlink(path) => mount.unlink(path).await,
        Action::Rmdir(path) => mount.rmdir(path).await,
    }
}

impl Record {
    /// Takes a step about every `pause`.
    pub async fn keep_diaries(
        &self,
        mount: &impl Mount,
        pause: Duration,
        seed: u64,
        is_over: impl Fn() -> bool,
    ) {
        let random = &mut fastrand::Rng::with_seed(seed);
        while !is_over() && self.keep_diary(mount, pause, random, &is_over).await.is_err() {
            mount.sleep(Duration::from_millis(500)).await;
        }
    }

    async fn keep_diary(
        &self,
        mount: &impl Mount,
        pause: Duration,
        random: &mut fastrand::Rng,
        is_over: impl Fn() -> bool,
    ) -> Result<(), Fault> {
        mount.attach().await?;
        let (own, mut model) = (self.begin_diary(), Model::default());
        for number in (1..).take_while(|_| !is_over()) {
            mount.sleep(pause.mul_f64(2.0 * random.f64())).await;
            let other = random.usize(..self.notes().diaries.len());
            let cause = mount
                .stat(&format!("{}/{BOOKMARK}", root_of(other)))
                .await
                .ok()
                .map(|size| (other, size as usize));
            let action =
                std::iter::repeat_with(|| model.draw(&root_of(own), number, random)).flatten().next();
            let action = action.expect("the draws never end");
            model.apply(action.clone());
            let digest = digest(&model.tree());
            let step = Step { action: action.clone(), began: mount.now(), ended: Nanos::MAX, digest, cause };
            self.notes().diaries[own].steps.push(step);
            carry_out(mount, &action).await?;
            self.notes().diaries[own].steps[number - 1].ended = mount.now();
        }
        Ok(())
    }

    fn begin_diary(&self) -> usize {
        let diaries = &mut self.notes().diaries;
        diaries.push(Diary { root: root_of(diaries.len()).into(), steps: Vec::new() });
        diaries.len() - 1
    }
}

fn root_of(diary: usize) -> String {
    format!("diary-{diary}")
}
