# Where the time goes on separate machines

## The questions

We wrote each down before borrowing its cluster.

1. Do team leaders beat the grid of nodes on 63 two-core machines with two real stores, at 500,000 a second and beyond? Which threads are busy, and for what does a payment wait?
   One machine cannot say: its packets are far cheaper, and 63 processes at that rate need several times its cores.
2. Which form of the beat gives the shortest wait for the least CPU? Eight forms take turns of two seconds, so that the hosts' noise falls on all alike.
3. A lane waits for a core half as long as it runs, on a machine that is a third idle. Is that the time that a halted virtual core takes to wake, or other threads? Five ways of scheduling take turns.
4. Do the changes to handovers, packets, batches and credit hold 500,000 a second? Does a longer beat, a grid of teams, or one shard for each team gain? What happens at twice the capacity?
5. Does the full ledger, 4 billion coins on 126 machines with two real stores, carry `gateways` at 500,000 a second, with every zone up and with one down? Where does its time go?
6. In turns with deabbc1e, what does the finished build gain on 63 machines? Does it get through twice its capacity, a frozen zone and a slow tenth?
