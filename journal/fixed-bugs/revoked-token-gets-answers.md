# A revoked token still got some answers

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `revoked_routes` in the cluster tests, which takes every route from the routers, and `time_counts_if_either_clock_shows_it`.
- **Cost:** A node that has reached no shard for 5 s tells no token the ledger's details. A wall clock that steps ahead by seconds [ends the lease](../fixed-bugs/clock-step-refuses-statuses.md) until the next renewal, a quarter of a second later.

An independent tester of the core (a model) revoked a token while one node was cut off. That node still gave it the ledger's details and the nodes' addresses, and another tester got an admin's challenge. These calls reach no shard, and did not look at the lease. Now they do.

A reviewer (a model) had also noted that a lease went by the monotonic clock, which stands still while a machine is suspended. It now ends when either clock says so, at nodes and at the index. That was not tried on a suspended machine. [What no lease can cover](../decisions/lease-from-any-shard.md#what-is-left) remains.
