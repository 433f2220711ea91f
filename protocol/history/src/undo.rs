//! Keeping the snapshot that a restore reads, and the one by which it can be undone, for as long as it runs.

use std::pin::pin;

use futures::future::select;
use larkfs_base::Epoch;
use larkfs_map::{Catalog, Hold, Order, Retention};

use crate::{Error, History, Request, Result};

impl History {
    /// Takes an undo snapshot, and gives it to `restore`. `tag` is drawn at random.
    pub async fn with_undo<T>(
        &self,
        source: Epoch,
        tag: u64,
        restore: impl AsyncFnOnce(Epoch) -> Result<T>,
    ) -> Result<T> {
        let mut hold = Hold { tag, source, undo: None, is_over: false, is_of_user: false };
        self.order(Order::Hold(hold)).await?;
        if is_next_to_go(&self.overview(false).await?.catalog, source) {
            return Err(Error::Council(
                "another restore would drop that snapshot: have root pin it first".into(),
            ));
        }
        let undo = self.take(None, false).await?;
        hold.undo = Some(undo);
        self.order(Order::Hold(hold)).await?;
        let renew = async {
            let _the_node_has_gone = self.request(Request::KeepHolding(hold)).await;
            std::future::pending().await
        };
        let outcome = select(pin!(restore(undo)), pin!(renew)).await.factor_first().0;
        let _or_it_runs_out = self.order(Order::Hold(Hold { is_over: true, ..hold })).await;
        outcome
    }
}

fn is_next_to_go(catalog: &Catalog, snapshot: Epoch) -> bool {
    let undos = catalog.snapshots.iter().rev().filter(|(_, it)| it.retention == Retention::Undo);
    !catalog.head.held.contains(&snapshot) && undos.skip(Catalog::UNDO_MAX - 1).any(|(&it, _)| it == snapshot)
}
