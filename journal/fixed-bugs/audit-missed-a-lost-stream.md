# The offline audit passed although a shard's whole stream was lost

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `an_offline_audit_finds_a_whole_stream_lost_in_one_store_or_in_all`.
- **Cost:** None.

## How it showed

An independent tester of the operator's tools (a model) deleted one stream's folder from one store, and then from both. `audit --offline` said that the books balance, in the second case as of 1970.

## The cause

A gap showed only by a later file of the same stream. A stream with no file merely held the lowest watermark at zero.

## The fix

A shard stores a watermark long before it seals any IDs. So the audit reports a stream that has no file beside a sealed file of its range.
Without that condition it would fail on a sound epoch that has only just begun, which looks the same as one that has lost a stream in its first minutes.
