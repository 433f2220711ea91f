//! Quantities as people write and read them. GB is 10^9 bytes, and GiB is 2^30.

use std::time::Duration;

const PREFIXES: [&str; 5] = ["k", "m", "g", "t", "p"];
const SIZE_BYTES_MIN: f64 = (1u64 << 20) as f64;
const SIZE_BYTES_MAX: f64 = (1u64 << 52) as f64;
const YEAR_SECONDS: u64 = 366 * 24 * 3600;
const BITS: &str = "that unit may mean bits: give bytes, with a capital B, as in 100MB or 2GiB";

pub fn parse_size(text: &str) -> Result<u64, String> {
    let lowercase = text.to_ascii_lowercase();
    if text.ends_with('b') && text != lowercase
        || ["bit", "bits", "bps"].iter().any(|it| lowercase.ends_with(it))
    {
        return Err(BITS.into());
    }
    let text = lowercase;
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let mut factors = (1..).zip(PREFIXES).filter_map(|(power, prefix)| match unit.strip_prefix(prefix)? {
        "b" => Some(1000f64.powi(power)),
        "" | "ib" => Some(1024f64.powi(power)),
        _ => None,
    });
    let factor = if matches!(unit, "" | "b") { Some(1.0) } else { factors.next() };
    let bytes = number.trim().parse().ok().zip(factor).map(|(number, factor): (f64, f64)| number * factor);
    match bytes.filter(|bytes| (SIZE_BYTES_MIN..=SIZE_BYTES_MAX).contains(bytes)) {
        Some(bytes) => Ok(bytes as u64),
        None => Err("expected a size of at least 1MiB, such as 256MiB or 2GiB".into()),
    }
}

/// In a second. Networks are measured in bits, so here not even `mb` is taken for bytes.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    let size = text.strip_suffix("/s").unwrap_or(text);
    if size.ends_with('b') { Err(BITS.into()) } else { parse_size(size) }
}

pub fn parse_seconds(text: &str) -> Result<Duration, String> {
    match text.parse() {
        Ok(seconds @ 1..=YEAR_SECONDS) => Ok(Duration::from_secs(seconds)),
        _ => Err("expected a number of seconds, from 1 to a year's".into()),
    }
}

pub fn parse_seconds_or_zero(text: &str) -> Result<Duration, String> {
    if text == "0" { Ok(Duration::ZERO) } else { parse_seconds(text).map_err(|expected| expected + ", or 0") }
}

pub fn size(bytes: u64) -> String {
    match bytes.max(1).ilog(1024).min(5) {
        0 => format!("{bytes} B"),
        power => {
            let prefix = PREFIXES[power as usize - 1].to_ascii_uppercase();
            format!("{:.1} {prefix}iB", bytes as f64 / 1024f64.powi(power as i32))
        }
    }
}

/// In its two largest units, as in `2days 3h`.
pub fn span(seconds: u64) -> String {
    let exact = humantime::format_duration(Duration::from_secs(seconds)).to_string();
    Vec::from_iter(exact.split(' ').take(2)).join(" ")
}

pub fn rate(bytes_per_second: f64) -> String {
    format!("{:.1} MB/s", bytes_per_second / 1e6)
}

/// As this machine knows the user, or else the number.
pub fn user(uid: u32) -> String {
    nix::unistd::User::from_uid(uid.into()).ok().flatten().map_or_else(|| uid.to_string(), |user| user.name)
}

pub fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_need_a_known_unit_and_a_sane_value() {
        assert_eq!(["2GiB", "1.5 g", "8MB"].map(parse_size), [Ok(2 << 30), Ok(3 << 29), Ok(8_000_000)]);
        assert!(
            ["2", "-1GiB", "GiB", "2 GiBs", "nan", "1e30", ""].iter().all(|text| parse_size(text).is_err())
        );
        assert_eq!(size(3 << 29), "1.5 GiB");
    }

    #[test]
    fn bits_are_not_taken_for_bytes() {
        assert_eq!(
            [parse_size("8mb"), parse_rate("8MB"), parse_rate("8MB/s")].map(Result::unwrap),
            [8_000_000; 3]
        );
        for text in ["8Mb", "8 Gib", "8Mbit", "8Mbps"] {
            assert_eq!(parse_size(text), Err(BITS.into()));
        }
        assert_eq!(parse_rate("8mb/s"), Err(BITS.into()));
    }
}
