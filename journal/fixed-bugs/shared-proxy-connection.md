# Clients that share a proxy's connection were evicted together

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_client_is_not_harmed_by_another_that_shares_its_proxys_connection` and `a_stream_gets_its_answers_although_another_client_fills_their_connections_backlog`, in `api`.
- **Cost:** Shared connections that are closing may hold the bound on all connections once more, for 5 s. Beyond that, one is closed at once, as before.

## How it showed

In the test, one client sends a body that is over the bound on all connections. Another client's payment on the same connection got no answer.

## The cause

Memory is charged to connections, since the HTTP/2 library keeps buffers for a whole connection, and frees them only with it. No answer is wrong, and a proxy that passes TLS through, as the deployment guide asks, shares no connection.

## Attempts that failed

We refused any body or response that would take all connections over the bound, in place of closing a connection. The test then passed, but the bug remained. In a second case the heavy client left one request unfinished and sent ten
bodies that were too large, and the other client lost its answer as before.

The library does not say what it keeps for each stream. So a connection is charged [all that has arrived](../../crates/server/api/src/backlog.rs) since its slowest body last had nothing waiting, whoever sent it. No refusal lowers that charge,
and without it a client could fill the node's memory. We undid the attempt. We thought that a fix needed a library that counts and frees its buffers by stream.

## The fix

It does not matter whose the memory is, if the connection can close without losing answers. So one on which a second client has shown its token is drained. The node stops reading it, so that it cannot grow, and sends `GOAWAY`,
so that the proxy opens another. Requests that have arrived are answered, and a stream ends with `UNAVAILABLE` after its last answer. A body that is unfinished is refused at once, with the advice to retry.

The connection is closed after 5 s. A request that crossed the `GOAWAY` was never read, and its sender learns that only then. Updates of windows are not read either, so an answer beyond the open window must be asked for again.
