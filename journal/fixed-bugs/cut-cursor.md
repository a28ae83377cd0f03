# A cursor that had been cut short was taken for a whole one

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `a_stored_cursor_that_is_cut_short_anywhere_is_refused`, in Rust and in Python.
- **Cost:** An empty stored cursor is now an error, and no longer the beginning of the ledger.

## How it showed

A cursor was cut to 158 bytes, as a column that is too short would do. Its reader gave 27 of 50 payments, and said that it was complete.

## The cause

A Protocol Buffers message that is cut between two fields is still valid, and a node serves any subset of a cursor's places.

## The fix

Both SDKs check, when they load a cursor that has begun, that its places cover its range. The ledger's ID comes first, so a cut before the first place shows too.
The only other cuts that pass lose `began`, or the `since` of a cursor that has read nothing. Both give more payments, and never fewer.

## Review

An independent reviewer read both checks, and the order of the fields. They found no cut that passes and gives fewer payments.
