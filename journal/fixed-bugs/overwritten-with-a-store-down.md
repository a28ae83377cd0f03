# An election that overwrites an entry stops a shard while one store is down

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). An election does not touch the archive.
- **Test:** In [the simulator](../decisions/successors-in-the-simulator.md): the attack `overwritten-in-outage`; `a_shard_goes_on_with_two_witnesses`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Tried and failed.
- **Test then:** `a_shard_goes_on_with_one_store_after_a_followers_entry_is_overwritten`, which is expected to fail. `a_reverted_leader_releases_no_rival_by_a_store_that_has_gone_back_too` is the run that looks the same.
- **Cost:** It is the price of [a fix for a double spend](../fixed-bugs/only-store-goes-back.md).
- **What was open:** While one store of the archive is down, a shard stops answering if the next leader overwrites an entry that a follower has stored, or one of a leader that crashed before it had noticed that the store was down. It goes on when every store is back. No answer is wrong.

## Why it waits

The overwritten entry may have been released by a round whose mark only the missing store still has. [The two runs](overwritten-in-an-outage.md) that look the same in an outage do so here too.

## What we tried

We narrowed it in two ways. A leader that has noticed the missing store may crash with entries of its own. And a leader that has released anything in its term never waits for this.
A follower cannot tell whether its leader has released an entry, so its case remains. It would end if a leader synced each entry before sending it, which puts a second sync into every answer.
