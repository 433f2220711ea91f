//! Fail points: bugs that are planted on purpose, to show that the checks can catch them. lab/sim/planted lists them.

/// Always false, so that the compiler leaves the bug out of the program.
#[cfg(not(feature = "planted"))]
#[inline(always)]
pub fn planted(_bug: &str) -> bool {
    false
}

/// Whether `LARKFS_PLANTED` names this bug.
#[cfg(feature = "planted")]
pub fn planted(bug: &str) -> bool {
    use std::sync::LazyLock;
    static CHOSEN: LazyLock<String> = LazyLock::new(|| std::env::var("LARKFS_PLANTED").unwrap_or_default());
    *CHOSEN == bug
}
