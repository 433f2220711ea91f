//! Log lines stamped with simulated time and the computer that wrote them.

use std::cell::Cell;
use std::fmt;
use std::sync::Once;
use std::time::Duration;

use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use tracing_subscriber::prelude::*;

thread_local! {
    static SPEAKER: Cell<(Duration, Option<usize>)> = const { Cell::new((Duration::ZERO, None)) };
}

pub(crate) fn set_speaker(now: Duration, computer: Option<usize>) {
    SPEAKER.set((now, computer));
}

struct Stamp;

impl FormatTime for Stamp {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        match SPEAKER.get() {
            (now, Some(computer)) => write!(out, "{:11.6} c{computer:<2}", now.as_secs_f64()),
            (now, None) => write!(out, "{:11.6} ---", now.as_secs_f64()),
        }
    }
}

pub(crate) fn start_if_asked() {
    static STARTED: Once = Once::new();
    STARTED.call_once(|| {
        // Logs are off because they would bury the verdicts of many seeds. Turn them on to trace one. Their
        // gain and cost were not measured, and no journal entry covers them.
        let Ok(filter) = std::env::var("LARKFS_LOG") else { return };
        let filter: Targets = filter.parse().expect("LARKFS_LOG is a level, or target=level,...");
        let lines = tracing_subscriber::fmt::layer().with_timer(Stamp).with_ansi(false).with_test_writer();
        // A program that already has a subscriber keeps it.
        drop(tracing_subscriber::registry().with(lines).with(filter).try_init());
    });
}
