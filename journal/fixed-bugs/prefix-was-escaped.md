# An archive at `s3://bucket/team~a` was written below `team%7Ea`

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `init_refuses_a_prefix_that_would_be_escaped`
- **Cost:** Such prefixes cannot be used for a new archive.

## How it showed

An independent tester (a model) listed the bucket after `init`. Policies and readers of the given prefix would miss every object.

## The cause

The library escapes some characters of a prefix.

## The fix

A new archive is refused there. Writing the prefix as it is given would hide the archives that already lie below an escaped one, and those still open.
