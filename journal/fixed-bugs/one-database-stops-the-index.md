# One database that took no writes stopped the index for every owner

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `a_database_that_takes_no_writes_holds_back_no_other`.
- **Cost:** A database that has failed reads the feed by itself until it has caught up.

## How it showed

An independent tester of the index (a model) found it. With one of two disks full, or one server read-only, the other's owners got 503 and no webhook.

## The cause

The database could still be read, so it joined every session, which began at its old cursor and ended at its first write.

## The fix

A database that fails in any way gets sessions of its own, and joins the others only after a write that brings it within a second of them. A trial write would not do, since a full disk may take a small one.
