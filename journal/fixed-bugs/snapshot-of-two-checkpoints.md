# A snapshot could be made of two checkpoints, and so hold wrong coins

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `a_snapshot_is_not_made_of_two_checkpoints`, a script. It replaced the seed, which a later change gave another course.
- **Cost:** Four bytes for each piece of a checkpoint's state, and one more checksum over it.

## How it showed

In seed 70053172 of the simulator at 27ec310b, a replica disagreed with its partners about coins and claims just after it had installed a snapshot. It was one seed of about 94,000.

## The cause

A fetch names a checkpoint by its sender and index, and ends if the sender restarts. This sender was reverted with its memory, so nobody saw a restart.
It wrote another checkpoint at the same index, with the coins cut into other pieces, and the fetch went on with those.

## The fix

Each piece of the state ends with a checksum of all pieces so far. A fetch that gets a piece which does not continue its own begins again.
Pages and history need no such check, since the log alone decides them. Nobody but its author has read this fix.
