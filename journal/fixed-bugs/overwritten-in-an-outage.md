# An election that overwrites a follower's entry stops a shard while the archive is down

Subject: Recovery before witnesses

- **Outcome:** Fixed by [witnesses](../../docs/replication.md). There is no shortcut to inherit.
- **Test:** In [the simulator](../decisions/successors-in-the-simulator.md): the attack `overwritten-in-outage`; `a_shard_goes_on_with_two_witnesses`.

The rest of this entry describes clusters without witnesses, which 064f1c65 was the last to have.

- **Outcome then:** Not reached.
- **Test then:** `a_shard_goes_on_in_an_outage_after_a_followers_entry_is_overwritten`, which is expected to fail. `a_reverted_leader_that_overwrites_a_released_entry_inherits_no_shortcut` is the run that looks the same.
- **Cost:** None beyond that of [held answers](../decisions/held-answers.md#the-price).
- **What was open:** While every store of the archive is down, a shard stops answering if a leader crashes with an entry that only one follower has stored, and the next leader overwrites it. So it does if the leader alone had the entry and crashed before it had noticed the outage. It goes on when any store returns. No answer is wrong.

## Why answering would be unsafe, as entries are stored today

Take two runs. In the first, the archive fails, A sends an entry to C, and A crashes before it has stored the entry itself. In the second, A stores it, releases it by a round and acks it.
Then the archive fails, and A's machine is reverted with its memory to just before the entry, where its process crashes. In both, A and B go on to elect a leader that overwrites C's copy.
All three have the same disks, memory and messages in both runs. If they answer in the first, they spend the entry's coins again in the second, although only one machine has gone back.

The same holds with the roles changed. If A alone has an entry after a crash, C may have had it and been reverted. A can rule that out only if it [had recorded](../fixed-bugs/restart-in-an-outage.md#the-fix) that it was releasing nothing by rounds.
To know that at any moment, it would have to sync its commit index before each round counted, which would put a second sync into every answer. We did not pay that for the first moments of an outage.

## Review

An independent reviewer found that this is a cost and no impossibility, and changed the outcome. The first run cannot arise if a leader syncs an entry before it sends it, and the second is told apart by a sync of the commit index.
Each would add a sync to every answer. Neither has been tried.
