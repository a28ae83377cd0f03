# A validator that woke while its replacement was paused ousted that

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `so_it_does_if_the_later_one_was_paused_when_it_woke`, in the cluster tests of twins.
- **Cost:** The earlier twin of a node without replicas exits 4 s later than it did. One whose twin is silent calls that address twice a second, until it gets a replica or restarts.

An independent tester of our fixes (a model) replaced a hung validator with a copy of its disk, and woke it while the copy was paused for 7 s. The later process exited with status 3, and again at each start.

[The rule for such twins](twins-without-replicas.md) had the woken process call its replacement once. With no answer it took its address back, which to the replacement looked like a later start.

It must take the address back, since the other may be dead. But it now goes on calling, and exits at the first answer. And a process that has lost its address waits 4 s before it calls, so the one that was already calling has gone by then.

That order rests on time. If the two are paused in turn, or cannot reach each other, the later may still be the one that exits, and both might if their calls cross. Such a node holds no data, and starts again.
