# A hung mount of the archive silently stopped the feed

Subject: The feed

- **Outcome:** Fixed.
- **Test:** `calls_to_a_mount_that_hangs_leave_threads_for_other_work`.
- **Cost:** At most 48 calls to one directory are under way at a time.

## How it showed

The archive's file server hung while a client kept asking for an old status. After about a minute, a reader of the feed that was up to date got no more payments, and no error.

## The cause

A call that timed out kept its blocking thread. Once such calls had all 512, spools could no longer be decoded.

## The fix

Each directory has a bound on its calls, and a call counts until it has really ended. So a hung store leaves threads for the other store and for the spools. Opening a store takes one thread at most.
A read of the feed that fails after 20 s now ends the call at once, so that the reader tries another node. That last change has no test of its own.

## Review

An independent reviewer read the bound on calls, and found no fault. They did not read the change to the feed.
