//! Founding only once, although `new` stays in the configuration file.
//!
//! An empty data directory cannot say whether it is the first or a replacement. So a founder that has been joined leaves a note
//! beside its configuration file, which outlasts the data disk.

use std::path::PathBuf;

use larkfs_runtime::DataDirectory;

use super::beside_config;
use crate::options::NodeOptions;

const TEXT: &str = "This machine has founded a larkfs cluster. While this file exists, it founds no other.\n";

/// With `join`, the machines that it names say whether there is a cluster.
pub fn note_of(options: &NodeOptions) -> Option<PathBuf> {
    let config = options.config.as_ref().filter(|_| options.new && options.join.is_empty())?;
    Some(beside_config::path(config, "founded"))
}

pub fn has_founded(options: &NodeOptions, is_member: bool) -> bool {
    let note = note_of(options).filter(|note| note.exists());
    if let Some(note) = note.as_ref().filter(|_| !is_member) {
        tracing::warn!(
            "the data directory is empty, but this machine has founded a cluster, and waits for a member to call: set \
             `join`, or remove {} to found another",
            note.display()
        );
    }
    note.is_some()
}

/// Until a second machine has joined, there is nothing to lose by beginning again.
pub fn write_once_joined(note: &mut Option<PathBuf>, disk: &DataDirectory) {
    if let Some(note) = note.take_if(|_| !larkfs_node::remembered_peers(disk).is_empty())
        && let Err(error) = beside_config::write(&note, TEXT)
    {
        tracing::warn!(%error, "cannot write {}: set `join`, or an empty disk founds a second cluster", note.display());
    }
}
