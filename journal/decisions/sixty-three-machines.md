# Witnesses, routing and batches on 63 small machines

- **Decision:** None yet.
- **Status:** The question is written, and the run is to come.
- **Key figure:** None yet.
- **What lost:** Nothing yet.

## The question

Do 63 two-core machines, nine of them witnesses, hold 500,000 payments a second with p99 within 100 ms? If not, at which stage is the time spent?

One machine cannot say. Its six nodes use no relays, so routing by column never runs there. A packet on loopback costs a tenth of one between these machines, and 63 processes at that rate need four times its cores.
The smallest cluster that answers is the target's own, since the number of packets and the tail both grow with the grid. It needs four load machines besides.

## The second question

The first cluster showed a handover of leadership every second, and long waits for rounds. Do the changes to both bring p99 down, does it hold for ten minutes, and what does routing gain by itself?
How long does the slowest payment take when a machine, a witness or a zone falls silent at that load?
