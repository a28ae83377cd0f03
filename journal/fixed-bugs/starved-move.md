# A move never ended among starved nodes

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_move_ends_among_starved_nodes`, on bare Raft groups. It fails without the fix.
- **Cost:** None.

## How it showed

An independent reviewer found it by reading. In a run of `empty-disk` on an overloaded machine, promotions and removals waited for up to 3.6 s, though most of that repair's time went to its snapshots.

## The cause

A change of voters needs a round that passed within the last 120 ms, and a leader looks for one at each tick. If its ticks were further apart than that, every round was stale by the time that it looked.

## The fix

The ticks that the lane has just missed do not count towards the round's age. That age only keeps a move from beginning in an outage, and no answer rests on it.

## Review

An independent reviewer read the fix, and agrees that no answer rests on the age. A pause counts as missed ticks too, so a leader that wakes in an outage may begin a move on a round from before its pause.
That can stop the shard until the outage ends. They did not reproduce it.
