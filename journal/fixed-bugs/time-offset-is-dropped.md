# `feed` and `restore plan` read a time with a fraction and an offset as UTC

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_time_is_the_instant_that_it_names_or_is_refused`.
- **Cost:** A time with no offset, which was taken for UTC, is refused.

## How it showed

An independent tester of faults that other systems have reported (a model) found it. With a time as Python's `isoformat()` writes it, `feed --since` printed none of three later payments, and `restore plan --until` kept two hours too many.

## The cause

`humantime::parse_rfc3339_weak` stops reading at a `+` after a fraction.

## The fix

The commands and the index's API share `read_time`, which is the `time` crate's RFC 3339 parser. It also refuses nanoseconds, which the commands took for a far future. Nothing else parses a time: the SDKs and the wallet pass theirs to the index.
