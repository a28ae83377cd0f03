# A database that came back empty took the sound ones back to the ledger's beginning

Subject: The index and webhooks

- **Outcome:** Fixed.
- **Test:** `a_database_that_is_far_behind_takes_no_other_back` and `a_database_from_before_the_restore_is_rewound_alone`.
- **Cost:** Each database that is over a minute behind reads the feed by itself.

## How it showed

An independent tester of the clients (a model) found it. The sound database's owner got 503 for 56 s, and 1,184 old webhooks again. A database from before a restore also had the sound ones rewound, with a false `ledger.restored`.

## The cause

A session began at the empty database's cursor. Once it had passed a sound one's in any one shard, it replaced that whole cursor with its own.

## The fix

A cursor is replaced only by one that has passed it in every shard. A database that is far behind, or in an earlier epoch, also gets sessions of its own, so that the others do not wait for it.
