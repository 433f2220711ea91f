//! All nodes let a stranger in and shut them out again, and the stranger tries the doors on all nodes.

use rustix::fs::{Mode, fchmod};

use super::Worker;
use crate::doors::{Door, Latch};
use crate::{Access, Call, Fault, Line, Mount, PosixMount};

impl<N: Fn(Line)> Worker<PosixMount, N> {
    pub(crate) async fn prepare_doors(&self) -> Result<(), Fault> {
        for door in Door::all().filter(|_| Door::can_knock()) {
            if door.latch == Latch::Directory {
                self.mount.mkdir(&door.guard()).await?;
            }
            let file = self.mount.open(&door.path(), Access::Create).await?;
            fchmod(file, Mode::from(if door.latch == Latch::Directory { 0o644 } else { 0o600 }))?;
            self.mount.permit(door, false)?;
        }
        Ok(())
    }

    pub(super) fn any_door(&self, is_noisy: bool) -> Door {
        Door { latch: Latch::ALL[self.below(Latch::ALL.len() as u64) as usize], is_noisy }
    }

    /// Seldom, so that the kernels have time to cache what they are told.
    pub(super) async fn turn_a_key(&self, door: Door) -> Result<(), Fault> {
        let admitted = self.one_in(2);
        if Door::can_knock() && self.one_in(self.plan.nodes as u64) {
            self.record(Call::Permit { door, admitted }, async { self.mount.permit(door, admitted) }).await?;
        }
        self.knock(door).await
    }

    pub(super) async fn knock(&self, door: Door) -> Result<(), Fault> {
        if Door::can_knock() {
            self.record(Call::Knock { door }, async { self.mount.knock(door, self.one_in(100)) }).await?;
        }
        Ok(())
    }

    pub(crate) async fn audit_doors(&self) -> Result<(), Fault> {
        for door in Door::all() {
            self.knock(door).await?;
        }
        Ok(())
    }
}
