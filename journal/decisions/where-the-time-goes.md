# Where the time goes on separate machines

## The questions

We wrote each down before borrowing its cluster.

1. Do team leaders beat the grid of nodes on 63 two-core machines with two real stores, at 500,000 a second and beyond? Which threads are busy, and for what does a payment wait?
   One machine cannot say: its packets are far cheaper, and 63 processes at that rate need several times its cores.
2. Which form of the beat gives the shortest wait for the least CPU? Eight forms take turns of two seconds, so that the hosts' noise falls on all alike.
