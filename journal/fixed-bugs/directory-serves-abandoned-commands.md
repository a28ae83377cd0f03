# A directory that had fallen behind never answered a command again

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** `nodes_that_keep_asking_to_join_a_slow_directory_are_let_in` and `nodes_join_a_small_cluster_with_slow_disks`, in the simulator.
- **Cost:** A command that waits for over 2 s loses its place, and up to half a second.

[A run of 94,000 seeds](../decisions/checking-every-promise.md#94000-more-seeds) found it. In seeds 70042868 and 70062326, no move had happened 120 s after the faults, and dead voters were never replaced.

In the first, seven new machines each asked to join four times a second, and the directory committed 21 commands a second. Its leader queued up to 1,024 and served the oldest first, but an agent gives a command up after 8 s.
So every join took effect, no answer came in time, and the machines asked again. An operator's command could likewise take effect a minute after it had been reported as unavailable.

The leader now drops a request whose turn has not come within 2 s. An agent that still waits repeats it anyway. Dropping only after the agent's own 8 s would not do, since the head of a full queue would always be that old.
