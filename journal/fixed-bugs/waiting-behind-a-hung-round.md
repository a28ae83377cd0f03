# Leaders that waited behind another's hung round did not hand over

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `every_leader_of_a_host_whose_exchange_hangs_hands_over`, on bare Raft groups. It fails without the fix.
- **Cost:** While one store hangs, a shard that has waited a second behind another's exchange now refuses requests until that exchange ends, which takes up to 1.5 s more. It used to let them wait.

## How it showed

The independent checker killed zone c, and made the stores hang for zone a alone. Ten shards [handed over](leader-without-archive.md) after 2.4 s, and twelve others only after 12.4 s.
Claims lasted up to 13.2 s, and `answers_held` was off meanwhile.

## The cause

A lane makes one exchange with the archive at a time. A leader noticed a hang only in its own round, so one that was not part of the hung exchange waited until that timed out.

## The fix

Every leader of a lane now judges by the lane's exchange. The checker's schedule then kept every promise, and its longest claim lasted 5.9 s.

## Review

An independent reviewer read the fix, and found no wrong answer and no new stall. They pointed out its cost. They also saw that a leader which begins to wait just before the exchange times out starts counting again,
and so hands over after about 5 s and not 2.5 s. We have left that.
