//! A file's time and an extended attribute, which all nodes set and look at.

use super::Worker;
use crate::content::Mark;
use crate::{Access, Call, Fault, Label, Line, Mount, Reply};

pub(super) const PATH: &str = "c/labelled";
pub(super) const LABELS: [Label; 2] = [Label::Time, Label::Extended];
/// Any file system can hold a time below this.
const SECONDS_MAX: u64 = i32::MAX as u64;

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) async fn use_label(&self) -> Result<(), Fault> {
        let label = LABELS[self.below(LABELS.len() as u64) as usize];
        let file = self.must("open for labels", self.mount.open(PATH, Access::Read)).await?;
        if self.one_in(3) {
            let mark = Mark(1 + self.below(SECONDS_MAX));
            self.record(Call::Label { label, mark }, self.mount.set_label(&file, label, mark.0)).await?;
        }
        self.read_label(&file, label).await
    }

    pub(super) async fn read_label(&self, file: &M::File, label: Label) -> Result<(), Fault> {
        let read = async { Ok(Reply::Holds(Mark(self.mount.label(file, label).await?))) };
        self.record(Call::ReadLabel { label }, read).await.map(drop)
    }

    /// Sets the time of a file that only this worker is writing, as `cp -p` does before it closes the file.
    pub(super) async fn label_unsaved_file(&self, file: &M::File, contents: Mark) -> Result<(), Fault> {
        let seconds = contents.0 % SECONDS_MAX;
        self.mount.set_label(file, Label::Time, seconds).await?;
        let found = self.mount.label(file, Label::Time).await?;
        let reply = match found == seconds {
            true => Reply::Done,
            false => Reply::Absurd(format!(
                "a time of {seconds} was set after the last write, and {found} is shown"
            )),
        };
        self.record(Call::Step("set the time of an unsaved file".into()), async { Ok(reply) }).await.map(drop)
    }

    pub(super) async fn prepare_labels(&self) -> Result<(), Fault> {
        let file = self.mount.open(PATH, Access::Create).await?;
        for label in LABELS {
            self.mount.set_label(&file, label, Mark::BLANK.0).await?;
        }
        self.mount.close(file).await
    }

    pub(super) async fn audit_labels(&self) -> Result<(), Fault> {
        let file = self.mount.open(PATH, Access::Read).await?;
        for label in LABELS {
            self.read_label(&file, label).await?;
        }
        Ok(())
    }
}
