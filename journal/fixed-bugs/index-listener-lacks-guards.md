# The index's listener lacked the guards of a node's

Subject: The index and webhooks

- **Found by:** independent testers of access and of the connectors (models).
- **Outcome:** Fixed.
- **Test:** `anonymous_connections_beyond_a_nodes_limit_are_closed` and `a_renewed_certificate_is_shown_without_a_restart`.
- **Cost:** A token has at most 512 connections, and an idle one closes after 10 s instead of 30. A token's first request in a minute is anonymous, so a crowd can displace it while it waits for a payment.

## How it showed

One address with no token held 2,000 connections, which took 1.1 GB. After a renewal, the index went on showing its old certificate.

## The cause

The index had a server of its own, which set only a timeout for headers, and read its certificate once.

## The fix

The nodes' `ApiServer` now serves the index. It must know at once whether a token is a client's, and only the cluster can judge that. So `api/tokens.rs` gives it the cluster's last word, which decides only the limits.

An anonymous connection runs while all the others wait, and SQLite may block. So each request has a task of its own, and a statement's download lifts its connection's limits and then closes it.

The certificate's files are read every second, as a node's are.

At first, a connection that was to be closed had a node's 5 s to finish. An independent tester (a model) showed that this cut valid waits on a proxy's shared connection. It now has an hour: see `a_wait_is_answered_although_it_is_the_last_request_of_an_anonymous_connection`.
