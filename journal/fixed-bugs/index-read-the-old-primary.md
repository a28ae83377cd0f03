# After a failover the index read the old primary, and wrote to the new one

Subject: The index and webhooks

- **Found by:** an independent tester of transfers (a model).
- **Outcome:** Fixed.
- **Test:** `the_index_reads_nothing_more_from_a_server_that_it_has_left_when_that_wakes`.
- **Cost:** A comparison each time that a connection is taken from the pool.

The primary froze, its standby was promoted, and the old primary woke. From then on a balance of 250 was given as 100, transfers timed out, and `/readyz` said 200.

Passing over a host changed only where new connections went. The writers used up their old connections and moved. The readers had many idle ones, which worked again once the server woke.

A process now uses one server at a time, which is that of its newest connection. An idle connection to any other is closed, and so are all to a server that has been found silent, which saves waiting for each to time out. A server is its host with the time of its start, so this also covers one that takes over an address. A login that ends after its host was passed over is dropped, or the waking server would draw the process back.

Each process decides by itself. One that never noticed the freeze, or starts later, may use an old primary that still takes writes, so the manual says to stop that.
