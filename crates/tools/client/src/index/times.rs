//! Reading a time that a user has written.

use time::{OffsetDateTime, format_description::well_known::Rfc3339};

/// Smaller numbers are seconds or milliseconds by mistake, and larger ones are nanoseconds or past the year 9999.
const MICROSECONDS: std::ops::Range<u64> = 1_000_000_000_000_000..253_402_300_800_000_000;

/// Takes an RFC 3339 time, which names its offset, or Unix microseconds. Returns the latter.
pub fn read_time(text: &str) -> Option<u64> {
    match OffsetDateTime::parse(text, &Rfc3339) {
        Ok(time) => Some(((time.unix_timestamp_nanos() / 1000).max(0) as u64).min(MICROSECONDS.end - 1)),
        // A new index is complete until 0, and is followed from one more than that.
        Err(_) => text.parse().ok().filter(|it| *it <= 1 || MICROSECONDS.contains(it)),
    }
}
