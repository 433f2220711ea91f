//! One file, which nodes write, append to, map, store to, empty and rename over another.
//!
//! [`crate::recall`] is taken as given, so only the latest manager answers, and no change of a lease that has ended is
//! applied. A grant may be delayed past its own recall. Any token may be recalled at any time, and a recall may find no
//! room for the writes. Leases end, processes crash and managers fail over, a few times in all.

use stateright::{Model, Property};

use crate::SAFE;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    SharesWrite,
    WritesBesideMaps,
    /// A node keeps a token that its recall has overtaken.
    KeepsOvertakenGrant,
    /// A new manager grants tokens before it has heard who holds any.
    NoRollWait,
    /// Writes that have outlasted their token are resumed whatever has happened since.
    NoFence,
    /// They are all judged as appends are.
    FencesByGeneration,
    /// They are taken to rest on whatever version their node has seen last.
    RebasesStrandedWrites,
    /// A parting commit leaves the other holders' pages in use.
    NoGates,
    /// A file is opened for reading and writing before it is marked.
    StoresWithoutMark,
    RecallClearsMark,
    /// A node that drops writes just takes its mark away.
    LossClearsMark,
    /// A new process takes the mark of the one that crashed for its own.
    InheritsMark,
    /// A node that drops writes marks the file although it has been made anew.
    BlamesTheNextVersion,
    NoDrain,
}

pub struct TokenModel {
    pub nodes: usize,
    pub edits: u8,
    pub faults: u8,
    pub flaw: Option<Flaw>,
}

/// The later includes the earlier.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Mode {
    Append,
    Write,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Tokens {
    write: Option<Mode>,
    map: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Mark {
    OnRoll,
    LeaseEnded,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct State {
    version: u8,
    generation: u8,
    emptying: u8,
    has_loss: bool,
    nodes: Vec<Node>,
    truth: Truth,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Node {
    /// In the shard.
    mark: Option<Mark>,
    /// In the manager's memory, once the node has answered its roll call.
    listed: Option<Tokens>,
    /// On its way, with the version that it tells of.
    grant: Option<(Tokens, u8)>,
    held: Tokens,
    /// Its pages are not in use, and are going.
    is_gated: bool,
    /// The version that its pages show and its edits rest on.
    basis: u8,
    unsaved: Option<Unsaved>,
    /// The basis of edits that it has dropped.
    untold_loss: Option<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Unsaved {
    mode: Mode,
    is_stranded: bool,
    /// No node knows these two. What an emptying has made moot is not owed.
    is_owed: bool,
    is_overtaken: bool,
}

/// What only the checker knows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Truth {
    edits: u8,
    faults: u8,
    lacks_writes: bool,
    /// Since the file was last emptied.
    has_had_fault: bool,
    breach: Option<Breach>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Breach {
    LateWrite,
    PartPublished,
    NeedlessError,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Event {
    Node(usize, Step),
    FailOver,
    RenameOver,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    AskToWrite(Mode),
    AskToMap,
    Hear,
    Edit(Mode),
    Mark,
    Store,
    Commit,
    Empty,
    Close,
    RecallWriter { has_room: bool },
    RecallMap,
    TellLoss,
    AnswerRoll,
    EndLease,
    Crash,
}

impl State {
    fn others(&mut self, node: usize) -> impl Iterator<Item = &mut Node> {
        self.nodes.iter_mut().enumerate().filter(move |&(other, _)| other != node).map(|(_, it)| it)
    }

    fn commit(&mut self, node: usize, is_parting: bool) -> Option<()> {
        let saved = self.nodes[node].unsaved.take()?;
        self.truth.breach = self.truth.breach.or(saved.is_overtaken.then_some(Breach::LateWrite));
        self.version += 1;
        self.nodes[node].basis = self.version;
        if saved.mode == Mode::Write {
            self.generation = self.version;
        }
        for unsaved in self.others(node).filter_map(|it| it.unsaved.as_mut()) {
            // Stores that are made at the same time are merged.
            let is_concurrent = is_parting && !unsaved.is_stranded;
            unsaved.is_overtaken |= !is_concurrent && unsaved.mode.max(saved.mode) == Mode::Write;
        }
        Some(())
    }

    fn commit_under_token(&mut self, node: usize) -> Option<()> {
        let Node { unsaved, held, .. } = self.nodes[node];
        unsaved.filter(|it| !it.is_stranded && Some(it.mode) <= held.write)?;
        self.commit(node, false)
    }

    fn drop_edits(&mut self, node: usize) {
        self.truth.lacks_writes |= self.nodes[node].unsaved.take().is_some_and(|it| it.is_owed);
    }
}

impl Node {
    fn strand(&mut self) {
        self.unsaved = self.unsaved.map(|it| Unsaved { is_stranded: true, ..it });
    }

    fn is_stranded(&self) -> bool {
        self.unsaved.is_some_and(|it| it.is_stranded)
    }

    fn uses_pages(&self) -> bool {
        self.held.map && !self.is_gated && !self.is_stranded()
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl TokenModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn await_roll(&self, state: &State) -> Option<()> {
        require(self.has(Flaw::NoRollWait) || state.nodes.iter().all(|it| it.listed.is_some()))
    }

    fn count_fault(&self, truth: &mut Truth) -> Option<()> {
        (truth.faults, truth.has_had_fault) = (truth.faults + 1, true);
        require(truth.faults <= self.faults)
    }

    fn edit(&self, state: &mut State, node: usize, mode: Mode) -> Option<()> {
        let node = &mut state.nodes[node];
        state.truth.edits += 1;
        require(state.truth.edits <= self.edits && !node.is_stranded() && node.untold_loss.is_none())?;
        let new = Unsaved { mode, is_stranded: false, is_owed: false, is_overtaken: false };
        let unsaved = node.unsaved.get_or_insert(new);
        (unsaved.mode, unsaved.is_owed) = (unsaved.mode.max(mode), true);
        Some(())
    }

    /// It is possible only once the rivals have been recalled.
    fn grant(&self, state: &mut State, index: usize, write: Option<Mode>) -> Option<()> {
        self.await_roll(state)?;
        let Node { grant, listed, untold_loss, unsaved, basis, .. } = state.nodes[index];
        require(grant.is_none() && untold_loss.is_none())?;
        let own = listed.unwrap_or_default();
        let is_rival = |other: Tokens| match (write, other.write) {
            (Some(_), _) if other.map && !self.has(Flaw::WritesBesideMaps) => true,
            (Some(Mode::Append), Some(Mode::Append)) => own.map,
            (_, other) => other.is_some() && (write.is_none() || !self.has(Flaw::SharesWrite)),
        };
        require(!state.others(index).any(|it| it.listed.is_some_and(is_rival)))?;
        if let Some(stranded) = unsaved.filter(|it| it.is_stranded && write.is_some()) {
            require(write >= Some(stranded.mode))?;
            let is_lenient = stranded.mode == Mode::Append || self.has(Flaw::FencesByGeneration);
            if basis < if is_lenient { state.generation } else { state.version } && !self.has(Flaw::NoFence) {
                state.drop_edits(index);
                (state.nodes[index].untold_loss, state.nodes[index].held) = (Some(basis), Tokens::default());
                state.truth.breach = (state.truth.faults == 0).then_some(Breach::NeedlessError);
                return Some(());
            }
        }
        let (node, map) = (&mut state.nodes[index], write != Some(Mode::Append));
        node.mark = write.map(|_| Mark::OnRoll).or(node.mark);
        node.listed = Some(Tokens { write: own.write.max(write), map: own.map || map });
        node.grant = Some((Tokens { write, map }, state.version));
        Some(())
    }

    fn hear(&self, node: &mut Node) -> Option<()> {
        let (Tokens { write, map }, version) = node.grant.take()?;
        node.held = Tokens { write: node.held.write.max(write), map: node.held.map || map };
        if write.is_some() {
            node.unsaved = node.unsaved.map(|it| Unsaved { is_stranded: false, ..it });
        }
        if !node.is_stranded() || self.has(Flaw::RebasesStrandedWrites) {
            node.basis = node.basis.max(version);
        }
        Some(())
    }

    fn begin_recall(&self, state: &mut State, node: usize) -> Option<()> {
        state.nodes[node].grant.take_if(|_| !self.has(Flaw::KeepsOvertakenGrant));
        self.await_roll(state)
    }

    fn step(&self, state: &mut State, index: usize, step: Step) -> Option<()> {
        let held = state.nodes[index].held;
        match step {
            Step::AskToWrite(mode) => self.grant(state, index, Some(mode))?,
            Step::AskToMap => self.grant(state, index, None)?,
            Step::Hear => self.hear(&mut state.nodes[index])?,
            Step::Edit(mode) => require(held.write >= Some(mode)).and(self.edit(state, index, mode))?,
            Step::Mark => {
                state.nodes[index].mark =
                    require(!state.nodes[index].is_stranded()).map(|()| Some(Mark::OnRoll))?
            }
            Step::Store => {
                require(held.map && (state.nodes[index].mark.is_some() || self.has(Flaw::StoresWithoutMark)))
                    .and(self.edit(state, index, Mode::Write))?
            }
            Step::Commit => self.await_roll(state).and(state.commit_under_token(index))?,
            Step::Empty => {
                self.step(state, index, Step::Edit(Mode::Write)).and(self.step(
                    state,
                    index,
                    Step::Commit,
                ))?;
                (state.has_loss, state.truth.lacks_writes, state.truth.has_had_fault) = (false, false, false);
                state.emptying = state.version;
                for other in state.others(index) {
                    other.mark.take_if(|mark| *mark == Mark::LeaseEnded);
                    other.unsaved = other.unsaved.map(|it| Unsaved { is_owed: false, ..it });
                }
            }
            Step::Close => {
                self.step(state, index, Step::RecallWriter { has_room: true })?;
                let node = &mut state.nodes[index];
                require(node.unsaved.is_none() && node.untold_loss.is_none()).and(node.mark.take())?;
            }
            Step::RecallWriter { has_room } => {
                self.begin_recall(state, index)?;
                match has_room {
                    true => _ = state.commit_under_token(index),
                    false => self.count_fault(&mut state.truth)?,
                }
                let node = &mut state.nodes[index];
                (node.held.write, node.listed.as_mut()?.write) = (None, None);
                node.mark.take_if(|_| self.has(Flaw::RecallClearsMark));
                if !has_room {
                    node.strand();
                }
            }
            Step::RecallMap => {
                self.begin_recall(state, index)?;
                let node = &mut state.nodes[index];
                require(std::mem::take(&mut node.listed.as_mut()?.map))?;
                (node.held.map, node.is_gated) = (false, false);
                if !node.is_stranded() && state.commit(index, true).is_some() && !self.has(Flaw::NoGates) {
                    for other in state.others(index).filter(|it| it.listed.is_some_and(|it| it.map)) {
                        (other.is_gated, other.grant) = (other.held.map, None);
                    }
                }
            }
            Step::TellLoss => {
                let node = &mut state.nodes[index];
                let (basis, was_marked) = (node.untold_loss.take()?, node.mark.take().is_some());
                let counts = basis >= state.emptying && (was_marked || basis >= state.version);
                state.has_loss |=
                    counts && !self.has(Flaw::LossClearsMark) || self.has(Flaw::BlamesTheNextVersion);
            }
            Step::AnswerRoll => {
                require(state.nodes[index].listed.replace(held).is_none())?;
                state.nodes[index].grant = None;
            }
            Step::EndLease => {
                self.count_fault(&mut state.truth)?;
                let node = &mut state.nodes[index];
                (node.held, node.listed, node.grant) = (Tokens::default(), Some(Tokens::default()), None);
                (node.mark, node.is_gated) = (node.mark.map(|_| Mark::LeaseEnded), false);
                node.strand();
            }
            Step::Crash => {
                self.step(state, index, Step::EndLease)?;
                state.drop_edits(index);
                state.nodes[index].untold_loss = None;
                state.has_loss |=
                    state.nodes[index].mark.take_if(|_| !self.has(Flaw::InheritsMark)).is_some();
            }
        }
        Some(())
    }

    fn rename_over(&self, state: &mut State) -> Option<()> {
        self.await_roll(state)?;
        let is_drained = state
            .nodes
            .iter()
            .all(|it| it.mark != Some(Mark::OnRoll) || it.unsaved.is_none() && it.untold_loss.is_none());
        require(is_drained || self.has(Flaw::NoDrain))?;
        let is_refused = state.has_loss || state.nodes.iter().any(|it| it.mark == Some(Mark::LeaseEnded));
        let is_part =
            state.truth.lacks_writes || state.nodes.iter().any(|it| it.unsaved.is_some_and(|it| it.is_owed));
        state.truth.breach = Some(match is_refused {
            true => require(!state.truth.has_had_fault).map(|()| Breach::NeedlessError)?,
            false => require(is_part).map(|()| Breach::PartPublished)?,
        });
        Some(())
    }
}

impl Model for TokenModel {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        let node = Node { listed: Some(Tokens::default()), ..Node::default() };
        vec![State { nodes: vec![node; self.nodes], ..State::default() }]
    }

    fn actions(&self, _: &State, events: &mut Vec<Event>) {
        use Step::*;
        events.extend([Event::FailOver, Event::RenameOver]);
        for node in 0..self.nodes {
            let plain = [
                AskToMap, Mark, Hear, Store, Commit, Empty, Close, RecallMap, TellLoss, AnswerRoll, EndLease,
                Crash,
            ];
            let writes =
                [Mode::Append, Mode::Write].into_iter().flat_map(|mode| [AskToWrite(mode), Edit(mode)]);
            let recalls = [true, false].map(|has_room| RecallWriter { has_room });
            events.extend(plain.into_iter().chain(writes).chain(recalls).map(|step| Event::Node(node, step)));
        }
    }

    fn next_state(&self, before: &State, event: Event) -> Option<State> {
        let mut state = before.clone();
        match event {
            Event::Node(node, step) => self.step(&mut state, node, step)?,
            Event::FailOver => {
                self.count_fault(&mut state.truth)?;
                state.nodes.iter_mut().for_each(|node| node.listed = None);
            }
            Event::RenameOver => self.rename_over(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| {
                state.truth.breach.is_none()
                    && state.nodes.iter().all(|it| !it.uses_pages() || it.basis == state.version)
            }),
            Property::sometimes("an absentee is fenced", |_, state: &State| {
                state.nodes.iter().any(|it| it.untold_loss.is_some())
            }),
            Property::sometimes("an absentee resumes its appends after another's", |_, state: &State| {
                let resumes = |it: &Node| {
                    it.grant.is_some_and(|(tokens, version)| tokens.write.is_some() && version > it.basis)
                };
                state.nodes.iter().any(|it| it.is_stranded() && resumes(it))
            }),
            Property::sometimes("two nodes have stores at once", |_, state: &State| {
                state.nodes.iter().filter(|it| it.uses_pages() && it.unsaved.is_some()).count() > 1
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{prove, refute};

    const SMALL: TokenModel = TokenModel { nodes: 2, edits: 3, faults: 2, flaw: None };

    #[test]
    fn no_write_is_late_no_page_is_stale_and_no_part_replaces_a_file() {
        println!("{} states", prove(SMALL));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn write_tokens_are_safe_among_three_nodes() {
        println!("{} states", prove(TokenModel { nodes: 3, ..SMALL }));
    }

    #[test]
    fn every_rule_is_needed() {
        use Flaw::*;
        for flaw in [
            SharesWrite,
            WritesBesideMaps,
            KeepsOvertakenGrant,
            NoRollWait,
            NoFence,
            FencesByGeneration,
            RebasesStrandedWrites,
            NoGates,
            StoresWithoutMark,
            RecallClearsMark,
            LossClearsMark,
            InheritsMark,
            BlamesTheNextVersion,
            NoDrain,
        ] {
            let events = refute(TokenModel { flaw: Some(flaw), ..SMALL });
            println!("{flaw:?}: {events:?}");
            assert!(events.is_some());
        }
    }
}
