# With witnesses, a contested payment can take over 1.5 s while leaders keep handing over

- **Outcome:** Not reached.
- **Test:** `rivals_are_decided_quickly_amid_handovers`, which is expected to fail.
- **Cost:** None.
- **Still open:** If messages take 3 to 21 ms, and leaders hand over twice a second while disks stall, a payment with a rival can take nearly 2 s. No answer is wrong.

## How it showed

The attack `rivals-amid-handovers` has 200 contests, and allows each payment 1.5 s. With witnesses, 10 of 100 seeds miss that. Without them none does, but there the attack runs only beside an archive that takes no time.

## The cause

Each write has one more round trip and sync. A new leader also needs four round trips to its witnesses before it sends an entry: it reads their number, asks again under that number, and seals twice.
A handover took 140 to 170 ms in the seed that we traced, and its slowest payment met three of them.

## What might help

The old leader could pass on its mark's number, which would save one of the four. We have not tried it.
