//! What a check says of a history. A failure may never happen again, so its verdict is kept beside its records.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use larkfs_check::{Fills, History};

const FILE_NAME: &str = "verdict";
const VIOLATIONS_SHOWN: usize = 10;

/// The lines of a check's verdict so far, including those that were too many to print.
pub struct Verdict(Vec<String>);

impl Verdict {
    /// Begins with the command line, which says how the records were made or judged.
    pub fn new() -> Verdict {
        Verdict(vec![std::env::args().collect::<Vec<_>>().join(" ")])
    }

    /// Adds a line, and prints it.
    pub fn say(&mut self, line: String) {
        println!("{line}");
        self.note(line);
    }

    /// Adds a line without printing it.
    pub fn note(&mut self, line: String) {
        self.0.push(line);
    }

    /// Fails if the history breaks a promise.
    pub fn judge(&mut self, history: &History, fills: &Fills) -> Result<()> {
        let mut report = larkfs_check::check(history);
        fills.check(history, &mut report);
        let unanswered = history.events.iter().filter(|event| event.reply.is_none()).count();
        let (calls, failed) =
            (history.events.len(), history.events.iter().filter(|it| it.is_error()).count());
        self.say(format!("{calls} calls: {failed} failed and {unanswered} never returned. Answers checked:"));
        for (promise, count) in &report.checked {
            let broken = report.violations.iter().filter(|violation| violation.promise == *promise).count();
            self.say(format!("  {:12} {count:>10}  {broken} violations", format!("{promise:?}")));
        }
        let mut violations = report.violations.iter().map(ToString::to_string);
        violations.by_ref().take(VIOLATIONS_SHOWN).for_each(|violation| self.say(violation));
        violations.for_each(|violation| self.note(violation));
        ensure!(report.violations.is_empty(), "{} violations", report.violations.len());
        self.say("Every promise held.".into());
        Ok(())
    }

    /// If any of `outcomes` failed, writes the verdict into `dir`, after any earlier one, and returns the first failure.
    pub fn keep_if_failed(
        mut self,
        dir: &Path,
        outcomes: impl IntoIterator<Item = Result<()>>,
    ) -> Result<()> {
        let failures: Vec<_> = outcomes.into_iter().filter_map(Result::err).collect();
        failures.iter().for_each(|failure| self.note(format!("FAILED: {failure:#}")));
        let mut failures = failures.into_iter();
        let Some(first) = failures.next() else { return Ok(()) };
        failures.for_each(|failure| eprintln!("{failure:#}"));
        let text = self.0.join("\n") + "\n";
        let file = File::options().create(true).append(true).open(dir.join(FILE_NAME));
        if let Err(error) = file.and_then(|mut file| file.write_all(text.as_bytes())) {
            eprintln!(
                "cannot keep the verdict in {} ({error}), so here is all of it:\n{text}",
                dir.display()
            );
        }
        Err(first).with_context(|| format!("the records and logs are in {}", dir.display()))
    }
}
