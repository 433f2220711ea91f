//! Descriptors that outlive their names: a scene that is kept open for many steps, while others
//! replace it and the cleaner runs; and a draft that is renamed into place before it is closed.

use super::{Worker, scenes};
use crate::content::Mark;
use crate::{Access, Call, Fault, Line, Mount, Reply};

const REREADS_MEAN: u64 = 12;

/// An open scene, and what it held at first.
pub(super) type Held<F> = Option<(F, Mark)>;

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub(super) async fn hold_a_scene(&self, held: &mut Held<M::File>) -> Result<(), Fault> {
        match held {
            Some((file, mark)) => {
                self.record(Call::Reread { mark: *mark }, self.read_file(file)).await.map(drop)?
            }
            None => *held = self.publish_while_open().await?,
        }
        if self.one_in(REREADS_MEAN)
            && let Some((_closed, mark)) = held.take()
        {
            self.note_quietly(Call::let_go_of(mark), mark.0);
        }
        Ok(())
    }

    /// It draws no number for its record, so the worker's later choices do not depend on it.
    fn note_quietly(&self, call: Call, id: u64) {
        let at = self.mount.now();
        (self.note)(Line::Began { id, node: self.node, at, call });
        (self.note)(Line::Ended { id, at, reply: Reply::Done });
    }

    /// A rename saves the file's writes first, so nobody may find it part written.
    async fn publish_while_open(&self) -> Result<Held<M::File>, Fault> {
        let (to, mark) = (self.any_place(), self.fresh_mark(self.plan.file_bytes_max));
        let draft = scenes::draft(to, mark);
        let write = async {
            let file = self.mount.open(&draft, Access::Create).await?;
            self.mount.write(&file, 0, mark.fill(0)).await.map(|()| file)
        };
        let published = async {
            let (file, name) = (self.must("write an open draft", write).await?, scenes::path(to));
            self.note_quietly(Call::hold(mark), !mark.0);
            let rename = self.mount.rename(&draft, &name, true);
            let reply = self.record(Call::Publish { to, mark, replace: true }, rename).await?;
            Ok((reply == Reply::Done).then_some((file, mark)))
        };
        let held = published.await;
        if held.is_err() {
            drop(self.mount.unlink(&draft).await);
        }
        held
    }
}
