//! A wrong answer, with all that led to it: how it is shown, kept and read back.

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::answer::{Answer, Ino};
use crate::differences::Difference;
use crate::error::Result;
use crate::step::{Call, Node, Step};

const EVENTS_SHOWN: usize = 25;
const BYTES_SHOWN: usize = 16;

/// A run that ended with a wrong answer.
pub struct Failure {
    /// Replaying these makes the same calls again.
    pub(crate) steps: Vec<Step>,
    pub(crate) events: Vec<Event>,
    pub(crate) mismatch: Mismatch,
}

/// A step that was performed.
pub(crate) struct Event {
    /// That of the step in the trace which led to this one.
    pub position: usize,
    pub ended: Duration,
    pub step: Step,
    pub call: Option<CallDetails>,
}

/// What is known of a call once it has been made.
pub(crate) struct CallDetails {
    pub node: Node,
    /// The oracle's inodes that the call was about.
    pub subjects: Vec<Ino>,
    /// The mount's.
    pub answer: Answer,
    /// Why the call was added to those that were asked for.
    pub reason: Option<Difference>,
}

/// The two answers to one call.
pub(crate) struct Mismatch {
    pub call: Call,
    /// The part of the answer that differs.
    pub subject: &'static str,
    pub expected: Answer,
    pub actual: Answer,
    /// The oracle's bytes and the mount's, if the call reads any.
    pub data: Option<(Vec<u8>, Vec<u8>)>,
}

impl Failure {
    /// A line that is the same for failures of one kind.
    pub fn symptom(&self) -> String {
        let Mismatch { call, subject, expected, actual, .. } = &self.mismatch;
        let outline = |answer: &Answer| match answer {
            Answer::Failed(code) => format!("{code:?}"),
            _ => variant_name(answer),
        };
        format!(
            "{}: wrong {subject}, {} instead of {}",
            variant_name(call),
            outline(actual),
            outline(expected)
        )
    }

    /// The events, without the calls that are about other inodes than the call that failed.
    pub(crate) fn related_events(&self) -> impl Iterator<Item = &Event> {
        let last = self.events.iter().rev().find_map(|event| event.call.as_ref());
        let is_related = move |ino| last.is_some_and(|last| last.subjects.contains(ino));
        self.events
            .iter()
            .filter(move |event| event.call.as_ref().is_none_or(|call| call.subjects.iter().any(is_related)))
    }

    /// Writes `NAME.txt`, which has every call with its answer, and `NAME.jsonl`, which can be replayed and is returned.
    pub fn keep(&self, dir: &Path, name: &str) -> Result<PathBuf> {
        fs::create_dir_all(dir)?;
        fs::write(dir.join(format!("{name}.txt")), format!("{self:#}\n"))?;
        let lines = self.steps.iter().map(|step| serde_json::to_string(step).map(|line| line + "\n"));
        let trace = dir.join(format!("{name}.jsonl"));
        fs::write(&trace, lines.collect::<serde_json::Result<String>>()?)?;
        Ok(trace)
    }
}

/// Reads the steps that [`Failure::keep`] wrote.
pub fn read_trace(file: &Path) -> Result<Vec<Step>> {
    Ok(fs::read_to_string(file)?.lines().map(serde_json::from_str).collect::<serde_json::Result<_>>()?)
}

pub(crate) fn variant_name(value: &impl fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphabetic).collect()
}

/// Shows the last calls on the same inodes as the call that failed, or with `{:#}` every call.
impl fmt::Display for Failure {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let shown = if out.alternate() || self.events.len() <= EVENTS_SHOWN {
            self.events.iter().collect()
        } else {
            writeln!(out, "The last calls on the same inodes, with the answers of larkfs:")?;
            let mut related: Vec<_> = self.related_events().collect();
            related.split_off(related.len().saturating_sub(EVENTS_SHOWN))
        };
        shown.iter().try_for_each(|event| writeln!(out, "{event}"))?;
        writeln!(out, "{}", self.symptom())?;
        write!(out, "  oracle: {:?}\n  larkfs: {:?}", self.mismatch.expected, self.mismatch.actual)?;
        let Some((expected, actual)) = &self.mismatch.data else { return Ok(()) };
        let mut wrong =
            expected.iter().zip(actual).enumerate().filter(|(_, (a, b))| a != b).map(|(at, _)| at);
        let Some(first) = wrong.next() else { return Ok(()) };
        write!(out, "\n  bytes {first} to {} of the answer differ", wrong.next_back().unwrap_or(first))?;
        for (side, bytes) in [("oracle", expected), ("larkfs", actual)] {
            write!(out, "\n  {side}: {:02x?}", &bytes[first..bytes.len().min(first + BYTES_SHOWN)])?;
        }
        Ok(())
    }
}

impl fmt::Display for Event {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:9.3} ", self.ended.as_secs_f64())?;
        let (Step::Call(program, call), Some(details)) = (&self.step, &self.call) else {
            return write!(out, "{:?}", self.step);
        };
        write!(out, "node {} program {} {call:?} -> {:?}", details.node.0, program.0, details.answer)?;
        details.reason.map_or(Ok(()), |reason| write!(out, " (added for {reason:?})"))
    }
}
