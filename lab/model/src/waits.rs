//! Who waits for whom on one file: inode locks, page locks, tokens, recalls and notices of a size. There is no time limit.
//!
//! Each node's programs read the file and append through its pages, and a further machine truncates it. No state may be one
//! in which all wait, and no call may stand in line for its inode's lock through more than a few truncations. Dirty pages are
//! left out, since a truncation beside them does make a circle (K52).

use stateright::{Model, Property};

use crate::SAFE;

/// One that is under way as the call comes, and one whose pause is ahead of it in line.
const OVERTAKINGS_MAX: u8 = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flaw {
    /// A fill waits for the answer to its own question, although a writer's token has brought Map meanwhile.
    FillKeepsAsking,
    /// A fill that reaches its node's own appends waits until other kernels have their size.
    FillAwaitsNotices,
    /// A recall waits for the inode's lock although its node has no token by which the holder could go on.
    RecallAwaitsLockWithoutMap,
    /// Or although the holder's request is in hand, and waits for notices.
    RecallAwaitsRequest,
    /// A recall waits until other kernels have the size that it has committed.
    RecallAwaitsNotices,
    /// A truncation uses the pause of the last one, although the token is back.
    PausesChain,
}

pub struct WaitModel {
    pub nodes: usize,
    /// For all nodes together.
    pub appends: u8,
    pub reads: u8,
    pub truncations: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Token {
    Map,
    Write,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Append {
    is_split: bool,
    is_synchronous: bool,
}

/// Who has an inode's lock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Holder {
    /// It waits for the last page, unknown to the node. The flag says that its first piece has been taken.
    AtPage(Append, bool),
    Request(Append, bool),
    Announcing,
    /// The node's own `fsync`.
    Keeper(Keeping),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Keeping {
    Fresh,
    UntilToken,
    Done,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Node {
    token: Option<Token>,
    holder: Option<Holder>,
    /// `None` is the node's own `fsync`.
    line: Vec<Option<Append>>,
    /// How many truncations have been made while the first program in line has waited.
    overtakings: u8,
    is_filling: bool,
    has_unsaved: bool,
    /// The machines whose saves wait for this kernel's size, one bit each.
    notices: u8,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Wish {
    Token(usize, Token),
    Truncation,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    nodes: Vec<Node>,
    /// The manager's turns.
    queue: Vec<Wish>,
    /// The nodes that the first of them has yet to hear from, one bit each.
    recalled: Option<u8>,
    appends: u8,
    reads: u8,
    truncations: u8,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Event {
    Append(usize, Append),
    Read(usize),
    Truncate,
    /// The lock is taken, or its holder takes a step.
    Call(usize),
    Fill(usize),
    /// The node's own `fsync` gets in line.
    Errand(usize),
    AnswerRecall(usize),
    AnswerNotices(usize),
    Manage,
}

impl State {
    fn ask(&mut self, wish: Wish) -> Option<()> {
        (!self.queue.contains(&wish)).then(|| self.queue.push(wish))
    }

    fn commit(&mut self, saver: usize) {
        let others = self.nodes.iter_mut().enumerate().filter(|&(index, _)| index != saver);
        others.for_each(|(_, node)| node.notices |= 1 << saver);
        self.nodes.get_mut(saver).into_iter().for_each(|node| node.has_unsaved = false);
    }

    fn is_announcing(&self, saver: usize) -> bool {
        self.nodes.iter().any(|node| node.notices & 1 << saver != 0)
    }

    fn is_recalled(&self, index: usize) -> bool {
        self.recalled.is_some_and(|nodes| nodes & 1 << index != 0)
    }

    fn is_at_rest(&self) -> bool {
        let rests =
            |it: &Node| it.holder.is_none() && it.line.is_empty() && !it.is_filling && it.notices == 0;
        self.queue.is_empty() && self.nodes.iter().all(rests)
    }
}

impl WaitModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The events that need no new call.
    fn steps(&self) -> impl Iterator<Item = Event> {
        let of_node = [Event::Call, Event::Fill, Event::Errand, Event::AnswerRecall, Event::AnswerNotices];
        (0..self.nodes).flat_map(move |index| of_node.map(|event| event(index))).chain([Event::Manage])
    }

    fn call(&self, state: &mut State, index: usize) -> Option<()> {
        let (is_announcing, is_wanted) = (state.is_announcing(index), state.is_recalled(index));
        let node = &mut state.nodes[index];
        node.holder = match node.holder {
            None => match (!node.line.is_empty()).then(|| node.line.remove(0))? {
                Some(append) => {
                    node.overtakings = 0;
                    Some(Holder::AtPage(append, false))
                }
                None => Some(Holder::Keeper(Keeping::Fresh)),
            },
            Some(Holder::AtPage(append, is_rest)) => {
                (!node.is_filling).then_some(Some(Holder::Request(append, is_rest)))?
            }
            Some(Holder::Request(..) | Holder::Keeper(Keeping::UntilToken))
                if node.token != Some(Token::Write) =>
            {
                return state.ask(Wish::Token(index, Token::Write));
            }
            Some(Holder::Request(append, false)) if append.is_split => Some(Holder::AtPage(append, true)),
            Some(Holder::Request(append, _)) if append.is_synchronous => {
                node.holder = Some(Holder::Announcing);
                state.commit(index);
                return Some(());
            }
            Some(Holder::Request(..)) => {
                node.has_unsaved = true;
                None
            }
            Some(Holder::Announcing) => (!is_announcing).then_some(None)?,
            Some(Holder::Keeper(Keeping::UntilToken)) => Some(Holder::Keeper(Keeping::Done)),
            Some(Holder::Keeper(Keeping::Fresh)) => (!is_wanted && node.notices == 0).then_some(None)?,
            Some(Holder::Keeper(Keeping::Done)) => None,
        };
        Some(())
    }

    fn fill(&self, state: &mut State, index: usize) -> Option<()> {
        let (node, question) = (&state.nodes[index], Wish::Token(index, Token::Map));
        if !node.is_filling {
            return None;
        } else if node.token.is_none() {
            return state.ask(question);
        } else if node.has_unsaved {
            state.commit(index);
            return Some(());
        }
        let waits = self.has(Flaw::FillKeepsAsking) && state.queue.contains(&question)
            || self.has(Flaw::FillAwaitsNotices) && state.is_announcing(index);
        (!waits).then(|| state.nodes[index].is_filling = false)
    }

    fn answer_recall(&self, state: &mut State, index: usize) -> Option<()> {
        let (wish, node) = (*state.queue.first().filter(|_| state.is_recalled(index))?, &state.nodes[index]);
        let is_truncation = wish == Wish::Truncation;
        let may_go_on = match node.holder {
            Some(Holder::Keeper(Keeping::Done)) if is_truncation => self.has(Flaw::PausesChain),
            Some(Holder::Keeper(Keeping::UntilToken)) if is_truncation => {
                node.token != Some(Token::Write) || self.has(Flaw::PausesChain)
            }
            Some(Holder::Keeper(_)) => true,
            // The call goes first.
            Some(_) if is_truncation => {
                let is_of_use = state.queue.len() > 1;
                state.queue.rotate_left(1);
                state.recalled = None;
                return is_of_use.then_some(());
            }
            None if is_truncation => false,
            Some(Holder::AtPage(_, true) | Holder::Request(_, true)) => false,
            Some(Holder::Request(..)) => true,
            Some(Holder::Announcing) => !self.has(Flaw::RecallAwaitsRequest),
            _ if matches!(wish, Wish::Token(_, Token::Map)) => true,
            _ => node.token.is_none() && !self.has(Flaw::RecallAwaitsLockWithoutMap),
        };
        may_go_on.then_some(())?;
        if node.has_unsaved {
            state.commit(index);
            return Some(());
        } else if self.has(Flaw::RecallAwaitsNotices) && state.is_announcing(index) {
            return None;
        }
        let node = &mut state.nodes[index];
        node.token = node.token.min(Some(Token::Map).filter(|_| matches!(wish, Wish::Token(_, Token::Map))));
        if is_truncation {
            node.holder = Some(Holder::Keeper(Keeping::UntilToken));
            state.ask(Wish::Token(index, Token::Write));
        }
        state.recalled = state.recalled.map(|nodes| nodes & !(1 << index));
        Some(())
    }

    fn manage(&self, state: &mut State) -> Option<()> {
        let wish = *state.queue.first()?;
        let is_rival = |index: usize| match wish {
            Wish::Token(asker, _) if asker == index => false,
            Wish::Token(_, Token::Map) => state.nodes[index].token == Some(Token::Write),
            // The manager may still list a node that has let its token go.
            Wish::Token(_, Token::Write) | Wish::Truncation => true,
        };
        match (state.recalled, wish) {
            (None, _) => {
                state.recalled = Some((0..self.nodes).filter(|&it| is_rival(it)).map(|it| 1 << it).sum());
                return Some(());
            }
            (Some(1..), _) => return None,
            (_, Wish::Token(index, token)) => {
                state.nodes[index].token = state.nodes[index].token.max(Some(token))
            }
            (_, Wish::Truncation) => {
                state.commit(self.nodes);
                state
                    .nodes
                    .iter_mut()
                    .for_each(|it| it.overtakings += u8::from(it.line.iter().any(Option::is_some)));
            }
        }
        state.queue.remove(0);
        state.recalled = None;
        Some(())
    }
}

impl Model for WaitModel {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        let WaitModel { appends, reads, truncations, .. } = *self;
        let nodes = vec![Node::default(); self.nodes];
        vec![State { nodes, queue: Vec::new(), recalled: None, appends, reads, truncations }]
    }

    fn actions(&self, _: &State, events: &mut Vec<Event>) {
        for index in 0..self.nodes {
            for (is_split, is_synchronous) in [(false, false), (false, true), (true, false)] {
                events.push(Event::Append(index, Append { is_split, is_synchronous }));
            }
            events.push(Event::Read(index));
        }
        events.extend(self.steps().chain([Event::Truncate]));
    }

    fn next_state(&self, last: &State, event: Event) -> Option<State> {
        let mut state = last.clone();
        match event {
            Event::Append(index, append) => {
                state.appends = state.appends.checked_sub(1)?;
                state.nodes[index].line.push(Some(append));
            }
            Event::Read(index) => {
                state.reads = state.reads.checked_sub(1).filter(|_| !last.nodes[index].is_filling)?;
                state.nodes[index].is_filling = true;
            }
            Event::Truncate => {
                state.truncations =
                    state.truncations.checked_sub(1).filter(|_| !last.is_announcing(self.nodes))?;
                state.ask(Wish::Truncation)?
            }
            Event::Call(index) => self.call(&mut state, index)?,
            Event::Fill(index) => self.fill(&mut state, index)?,
            Event::Errand(index) => {
                let node = &mut state.nodes[index];
                let is_needed = (last.is_recalled(index) || node.notices != 0) && !node.line.contains(&None);
                (is_needed && node.holder != Some(Holder::Keeper(Keeping::Fresh)))
                    .then(|| node.line.push(None))?
            }
            Event::AnswerRecall(index) => self.answer_recall(&mut state, index)?,
            Event::AnswerNotices(index) => {
                let node = &mut state.nodes[index];
                // A further piece would be copied to the old end, where readers could then see it.
                let is_safe = match node.holder? {
                    Holder::AtPage(..) => false,
                    Holder::Request(append, is_rest) => is_rest || !append.is_split,
                    Holder::Announcing | Holder::Keeper(_) => true,
                };
                (is_safe && node.notices != 0).then(|| node.notices = 0)?
            }
            Event::Manage => self.manage(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |model: &WaitModel, state: &State| {
                let can_go_on = model.steps().any(|event| model.next_state(state, event).is_some());
                (can_go_on || state.is_at_rest())
                    && state.nodes.iter().all(|it| it.overtakings <= OVERTAKINGS_MAX)
            }),
            Property::sometimes("all calls end", |_, state: &State| {
                state.is_at_rest() && (state.appends, state.reads, state.truncations) == (0, 0, 0)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{prove, refute};

    const CALLS: WaitModel = WaitModel { nodes: 2, appends: 3, reads: 1, truncations: 0, flaw: None };
    const MIXED: WaitModel = WaitModel { appends: 1, truncations: 1, ..CALLS };
    const TRUNCATIONS: WaitModel = WaitModel { nodes: 1, truncations: 5, ..CALLS };

    #[test]
    fn no_calls_wait_in_a_circle_and_each_gets_its_turn() {
        println!("{:?} states", [CALLS, MIXED, TRUNCATIONS].map(prove));
    }

    #[test]
    #[ignore = "takes minutes"]
    fn nor_do_they_among_three_nodes() {
        println!("{} states", prove(WaitModel { nodes: 3, appends: 2, reads: 2, ..CALLS }));
    }

    #[test]
    fn every_rule_is_needed() {
        use Flaw::*;
        for (flaw, model) in [
            (FillKeepsAsking, CALLS),
            (FillAwaitsNotices, CALLS),
            (RecallAwaitsLockWithoutMap, CALLS),
            (RecallAwaitsRequest, CALLS),
            (RecallAwaitsNotices, CALLS),
            (PausesChain, TRUNCATIONS),
        ] {
            let events = refute(WaitModel { flaw: Some(flaw), ..model });
            println!("{flaw:?}: {events:?}");
            assert!(events.is_some());
        }
    }
}
