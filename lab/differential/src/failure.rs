//! A wrong answer, with all that led to it: how it is shown, kept and read back.

use std::fmt;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::answer::Answer;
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
    pub ended: Duration,
    pub node: Option<Node>,
    pub step: Step,
    /// The mount's.
    pub answer: Option<Answer>,
    /// Why the step was added to those that were asked for.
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

/// Shows the last calls, or with `{:#}` all of them.
impl fmt::Display for Failure {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let hidden = if out.alternate() { 0 } else { self.events.len().saturating_sub(EVENTS_SHOWN) };
        self.events[hidden..].iter().try_for_each(|event| writeln!(out, "{event}"))?;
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
        match (&self.step, self.node, &self.answer) {
            (Step::Call(program, call), Some(node), Some(answer)) => {
                write!(out, "node {} program {:<2} {call:?} -> {answer:?}", node.0, program.0)?;
            }
            (step, ..) => write!(out, "{step:?}")?,
        }
        self.reason.map_or(Ok(()), |reason| write!(out, " (added for {reason:?})"))
    }
}
