# Watching the index

Subject: The index and webhooks

- **Decision:** Probes are on the API's port, and metrics on a port of their own. A process is ready while a node and any database answer it.
- **Status:** It stands.
- **Key figure:** However many ask, a process makes at most two looks a second, and none while nobody asks.
- **What lost:** Metrics behind a token on the API's port, and readiness that needs every database or a small lag.

Wallets and transfers came to depend on the index, whose only sign of health was `GET /v1/index`. The options below were weighed, and not built or timed.

- **The metrics' port.** The API faces merchants, and the metrics show the ledger's volume. A token would protect them, but only a node can judge one, so they would vanish just when the cluster is unreachable. A node's answer about a token also does not name the scope `metrics`.
- **Readiness.** All processes share the databases. If one dead or lagging database made them unready, a load balancer would drop them all, and the other databases' owners with them. Alerts cover those cases.
- **The delay of webhooks** has no metric. The stored due times are zero after a rewind or a change, so the oldest says nothing. Failures of the senders are counted instead.
- **The chart** runs one process. Several readers, or processes with `--api-only`, are left to the operator.

## A node that hangs

With one node of three paused, a process with no requests was unready for 28 s. A look gave up after 3 s, and the client leaves a silent node only after 4 s, so each look began at the same node.
A look now asks twice at once: as before, and with a client that moves on after a second. The second alone would call a slow cluster dead.

## Sizing

A review of deabbc1e ran the index on PostgreSQL once, on five Xeon cores with its files in memory, at 18,000 `retail` payments a second among 200,000 owners. Each took 152 µs, left 1,230 bytes and wrote 20,000.
[Our benchmark](../../results/one-machine/index.csv) had 124 and 141 µs on EPYCs, and 38,789 payments a second from one server. The manual's table multiplies 152 µs and 1,230 bytes, divides by 38,789, and rounds up. What SQLite keeps for a payment was not measured.
