# A burst of strangers could use up a node's files for a moment

Subject: Tokens and security

- **Outcome:** Fixed, by reading. It showed once, and not in 16 more runs.
- **Test:** `clients_and_strangers_leave_a_node_files_for_its_disk`, which fails only rarely without the fix.
- **Cost:** The peer port yields once for each connection.

That test failed on crowded cores with "the peer port cannot accept: Too many open files".

The waiting room bounds the seats, but a connection that loses its seat is closed by its own task. Those tasks share one thread with the loop that accepts, which took up to 128 connections in a turn. It now lets them run after each.
