//! Sizes, rates and times as people write them. MB is 10^6 bytes, and MiB is 2^20.

use std::time::Duration;

fn scaled(text: &str, units: &[(&str, f64)]) -> Option<u64> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let (_, factor) = units.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit))?;
    Some(number.trim().parse::<f64>().ok()? * factor)
        .filter(|value| (1.0..1e15).contains(value))
        .map(|v| v.round() as u64)
}

pub fn bytes(text: &str) -> Result<u64, String> {
    let decimal = [("", 1.0), ("B", 1.0), ("kB", 1e3), ("MB", 1e6), ("GB", 1e9)];
    let binary = [("KiB", 1024.0), ("MiB", 1_048_576.0), ("GiB", 1_073_741_824.0)];
    scaled(text, &decimal)
        .or_else(|| scaled(text, &binary))
        .ok_or("expected a size such as 8MB or 2GiB".into())
}

pub fn bits_per_second(text: &str) -> Result<u64, String> {
    scaled(text, &[("kbit", 1e3), ("mbit", 1e6), ("gbit", 1e9)])
        .ok_or("expected a rate such as 200mbit".into())
}

pub fn positive(text: &str) -> Result<f64, String> {
    text.parse()
        .ok()
        .filter(|&number| number > 0.0 && number < 1e7)
        .ok_or("expected a number above zero".into())
}

pub fn seconds(text: &str) -> Result<Duration, String> {
    positive(text).map(Duration::from_secs_f64)
}

/// The least time that a link needs for so many bytes, in seconds.
pub fn wire_time(bytes: u64, bits_per_second: u64) -> f64 {
    bytes as f64 * 8.0 / bits_per_second as f64
}

pub fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}
