# With witnesses, a contested payment can take over 1.5 s while leaders keep handing over

- **Outcome:** Not reached.
- **Test:** `rivals_are_decided_as_quickly_when_marks_take_as_long_as_appends`, which is expected to fail.
- **Cost:** None.
- **Still open:** If messages take 3 to 21 ms, and leaders hand over twice a second while disks stall, a payment with a rival can take nearly 2 s. No answer is wrong.

## How it showed

The attack `rivals-amid-handovers` has 200 contests, and allows each payment 1.5 s. With witnesses, 10 of 100 seeds miss that. Without them none does, but there the attack runs only beside an archive that takes no time.

## The cause

Each write has one more round trip and sync. A new leader also needed four round trips to its witnesses before it sends an entry: it read their number, asked again under that number, and sealed twice.
A handover took 140 to 170 ms in the seed that we traced, and its slowest payment met three of them.

The attack `rivals` has no handovers, and allows 800 ms. With real marks, 21 of 100 seeds miss that, by up to 100 ms in those that we looked at.

## What we tried

A candidate now reads the witnesses while it collects votes, and [begins with its first seal](../decisions/sealing-from-a-reading.md). That did not show here: 4 of 100 seeds missed the limit before, and 6 after.
With marks that take no time, 1 of 100 still does. So most of the cost is in the ordinary writes.
