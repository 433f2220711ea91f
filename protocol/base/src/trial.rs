//! Switches for the parts of a prototype, so that each can be measured by itself. They go when it does.

use std::sync::LazyLock;

/// Whether `LARKFS_TRY` names this part.
pub fn trying(part: &str) -> bool {
    static CHOSEN: LazyLock<String> = LazyLock::new(|| std::env::var("LARKFS_TRY").unwrap_or_default());
    CHOSEN.split(',').any(|it| it == part)
}
