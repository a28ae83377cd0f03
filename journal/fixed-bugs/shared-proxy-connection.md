# Clients that share a proxy's connection are evicted together

- **Outcome:** Tried and failed.
- **Test:** `a_client_is_not_harmed_by_another_that_shares_its_proxys_connection`, in `api`, which is expected to fail.
- **Cost:** None.
- **Still open:** If a proxy carries several clients on one HTTP/2 connection, and one of them holds too much of a node's memory, the node closes that connection. The others lose their answers, and must ask again.

## How it showed

In the test, one client sends a body that is over the bound on all connections. Another client's payment on the same connection gets no answer.

## The cause

Memory is charged to connections, since the HTTP/2 library keeps buffers for a whole connection, and frees them only with it. No answer is wrong, and a proxy that passes TLS through, as the deployment guide asks, shares no connection.

## Attempts that failed

We refused any body or response that would take all connections over the bound, in place of closing a connection. The test then passed, but the bug remained. In a second case the heavy client left one request unfinished and sent ten
bodies that were too large, and the other client lost its answer as before.

The library does not say what it keeps for each stream. So a connection is charged [all that has arrived](../../crates/server/api/src/backlog.rs) since its slowest body last had nothing waiting, whoever sent it. No refusal lowers that charge,
and without it a client could fill the node's memory. We undid the attempt. A fix needs a library that counts and frees its buffers by stream.
