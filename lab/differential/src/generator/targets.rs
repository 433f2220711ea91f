//! Chooses who makes a call, on which inode, and by which path or descriptor.

use std::collections::BTreeSet;

use rustix::fs::FileType;

use super::{Generator, Phase};
use crate::answer::Ino;
use crate::oracle::Name;
use crate::state::{Descriptor, Holdings, Mapping, State};
use crate::step::{Fd, Location, MOUNTS, Map, Node, Program, Step};

const RECENT_INODES_MAX: usize = 6;
const REPEATS_MAX: usize = 3;
const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const NAME_BYTES_MAX: usize = 255;
/// Renames can make a tree deeper than this, but new directories do not.
const DEPTH_MAX: usize = 4;

/// Whether a call can take a path that starts from a descriptor.
#[derive(Clone, Copy, PartialEq)]
pub enum Bases {
    Any,
    WorkingDirectory,
}

impl Generator {
    pub(super) fn program(&mut self, state: &State) -> Program {
        let programs = self.callers(state);
        self.pick(&programs).0
    }

    /// A descriptor that suits a call, or now and then any.
    pub(super) fn descriptor<'a>(
        &mut self,
        state: &'a State,
        suits: impl Fn(&Descriptor) -> bool,
    ) -> Option<(Program, Fd, &'a Descriptor)> {
        let takes_any = self.chance(2);
        let all = self.callers(state).into_iter().flat_map(|(program, holdings)| {
            holdings.descriptors.iter().map(move |(&fd, descriptor)| (program, fd, descriptor))
        });
        self.favouring_recent(all.filter(|it| takes_any || suits(it.2)).collect(), |it| it.2.inode.ino)
    }

    /// A descriptor of a file that its holder owns, for a call that only an owner may make.
    pub(super) fn own_descriptor(&mut self, state: &State) -> Option<(Program, Location)> {
        let mut own = Vec::new();
        for (program, holdings) in
            self.callers(state).into_iter().filter(|(_, holdings)| holdings.identity.user != 0)
        {
            let descriptors =
                holdings.descriptors.iter().filter(|(_, it)| it.inode.owner() == holdings.identity.user);
            own.extend(descriptors.map(|(&fd, it)| (program, fd, it.inode.ino)));
        }
        self.favouring_recent(own, |it| it.2).map(|(program, fd, _)| (program, Location::of(fd)))
    }

    pub(super) fn mapping<'a>(
        &mut self,
        state: &'a State,
        suits: impl Fn(&Mapping) -> bool,
    ) -> Option<(Program, Map, &'a Mapping)> {
        let all = self.callers(state).into_iter().flat_map(|(program, holdings)| {
            holdings.mappings.iter().map(move |(&map, mapping)| (program, map, mapping))
        });
        self.favouring_recent(all.filter(|it| suits(it.2)).collect(), |it| it.2.inode.ino)
    }

    /// A name of a kind that suits a call, or now and then any.
    pub(super) fn name<'a>(
        &mut self,
        state: &'a State,
        suits: impl Fn(FileType) -> bool,
    ) -> Option<&'a Name> {
        let takes_any = self.chance(5);
        let names = state.oracle.names.iter().filter(|name| takes_any || suits(name.kind));
        self.favouring_recent(names.collect(), |name| name.ino)
    }

    pub(super) fn existing(
        &mut self,
        state: &State,
        bases: Bases,
        suits: impl Fn(FileType) -> bool,
    ) -> Option<(Program, Location)> {
        let (program, name) = (self.program(state), self.name(state, suits)?);
        Some((program, self.route(state, program, bases, &name.path)))
    }

    /// For a call that takes a descriptor or a path.
    pub(super) fn held_or_existing(
        &mut self,
        state: &State,
        bases: Bases,
        suits: impl Fn(FileType) -> bool,
    ) -> Option<(Program, Location)> {
        // A path would make a resumed node look everything up afresh.
        let is_resumed = matches!(self.phase, Phase::Resumed(..));
        if self.chance(self.profile.descriptor_percent) || is_resumed && self.chance(75) {
            self.descriptor(state, |it| suits(it.inode.kind))
                .map(|(program, fd, _)| (program, Location::of(fd)))
        } else if suits(FileType::Directory) && self.chance(10) {
            let path = if self.profile.climbs { self.pick(&[".", ".."]) } else { "." };
            Some((self.program(state), Location::path(path)))
        } else {
            self.existing(state, bases, suits)
        }
    }

    /// A name in an existing directory, which may or may not be taken.
    pub(super) fn new_name(&mut self, state: &State, program: Program) -> Location {
        let shallow =
            |name: &&Name| name.kind == FileType::Directory && name.path.matches('/').count() < DEPTH_MAX;
        let directories = state.oracle.names.iter().filter(shallow).map(|name| name.path.as_str());
        let directory = self.pick(&directories.chain([""]).collect::<Vec<_>>());
        let name = match self.rng.u16(..400) {
            0 => "n".repeat(NAME_BYTES_MAX),
            1 => "n".repeat(NAME_BYTES_MAX + 1),
            _ => self.pick(&NAMES).to_owned(),
        };
        self.route(state, program, Bases::Any, &format!("{directory}/{name}"))
    }

    /// One of the ways in which a program can name an absolute path, or now and then a path at random.
    pub(super) fn route(&mut self, state: &State, program: Program, bases: Bases, goal: &str) -> Location {
        let holdings = &state.programs[&program];
        let directories = holdings.descriptors.iter().filter(|(_, it)| it.inode.kind == FileType::Directory);
        let mut starts = vec![(None, holdings.working_directory.ino)];
        starts.extend(directories.filter(|_| bases == Bases::Any).map(|(&fd, it)| (Some(fd), it.inode.ino)));
        let (base, start) = self.pick(&starts);
        if self.chance(3) {
            return Location { base, path: self.random_path() };
        }
        match state.oracle.path_of(start).map(|start| relative_path(start, goal)) {
            Some(path) if (self.profile.climbs || !path.starts_with("..")) && self.chance(75) => {
                Location { base, path }
            }
            _ => Location::path(goal),
        }
    }

    pub(super) fn random_path(&mut self) -> String {
        let parent = if self.profile.climbs { ".." } else { "." };
        let mut component =
            || if self.chance(30) { self.pick(&[".", parent, parent]) } else { self.pick(&NAMES) };
        let components = [component(), component(), component()];
        components[..self.rng.usize(1..=components.len())].join("/") + if self.chance(10) { "/" } else { "" }
    }

    pub(super) fn favour_holdings_of(&mut self, state: &State, node: Node) {
        let mut held = BTreeSet::new();
        for holdings in state.programs.values().filter(|holdings| holdings.node == node) {
            held.insert(holdings.working_directory.ino);
            held.extend(holdings.descriptors.values().map(|descriptor| descriptor.inode.ino));
            held.extend(holdings.mappings.values().map(|mapping| mapping.inode.ino));
        }
        let count = self.rng.usize(1..=RECENT_INODES_MAX);
        self.recent = self.rng.choose_multiple(held, count).into();
    }

    /// Chooses some of a node's last calls through what it holds, and favours their inodes.
    pub(super) fn plan_repeats(&mut self, state: &State, node: Node) {
        let programs = state.programs.iter().filter(|(_, holdings)| holdings.node == node);
        let all =
            programs.flat_map(|(&program, holdings)| holdings.successes.iter().map(move |it| (program, it)));
        let by_holdings =
            all.filter(|(_, (call, _))| call.locations().iter().all(|at| !at.path.starts_with('/')));
        let count = self.rng.usize(1..=REPEATS_MAX);
        let mut chosen = self.rng.choose_multiple(by_holdings, count);
        self.rng.shuffle(&mut chosen);
        self.recent = chosen.iter().map(|&(_, &(_, ino))| ino).collect();
        self.repeats =
            chosen.into_iter().map(|(program, (call, _))| Step::Call(program, call.clone())).collect();
    }

    fn callers<'a>(&mut self, state: &'a State) -> Vec<(Program, &'a Holdings)> {
        let is_anywhere = self.chance(20);
        let is_root_only = matches!(self.phase, Phase::Paused(..)) && self.chance(60);
        let may_call = |node| match self.phase {
            Phase::Paused(paused, _) => node != paused,
            Phase::Resumed(resumed, _) => node == resumed || is_anywhere,
            Phase::Ordinary | Phase::Audit => true,
        };
        // The changes that a paused node misses should mostly succeed.
        let is_permitted = |program: Program| !is_root_only || program.0 < MOUNTS;
        state
            .programs
            .iter()
            .filter(|&(&program, it)| may_call(it.node) && is_permitted(program))
            .map(|(&program, it)| (program, it))
            .collect()
    }

    fn favouring_recent<T: Copy>(&mut self, mut choices: Vec<T>, ino: impl Fn(&T) -> Ino) -> Option<T> {
        if self.chance(70) && choices.iter().any(|choice| self.recent.contains(&ino(choice))) {
            choices.retain(|choice| self.recent.contains(&ino(choice)));
        }
        let choice = self.rng.choice(choices)?;
        // Around a pause, the inodes that the paused node holds stay in favour.
        if matches!(self.phase, Phase::Ordinary) && !self.recent.contains(&ino(&choice)) {
            self.recent.push_front(ino(&choice));
            self.recent.truncate(RECENT_INODES_MAX);
        }
        Some(choice)
    }
}

fn relative_path(start: &str, goal: &str) -> String {
    let [start, goal] = [start, goal].map(|path| path.split('/').skip(1).collect::<Vec<_>>());
    // The last name is always spelt out, since `rename` and `rmdir` refuse `.` and `..`.
    let shared = start.iter().zip(&goal[..goal.len() - 1]).take_while(|(a, b)| a == b).count();
    [vec![".."; start.len() - shared], goal[shared..].to_vec()].concat().join("/")
}
