# The console, and following our own deployment guide

Subject: Operations

- **Decision:** The console's figures travel in the reports that lanes already send to the directory. Each client shuffles its list of
  endpoints.
- **Status:** In use. Each node now also [reports its own alarms](twins.md#vouching-and-status).
- **Key figure:** A report grows by 184 bytes, and the console needs one request instead of one for each node.
- **What lost:** A browser that asks every node, and clients that all start at the first endpoint.

## Where the console's figures come from

The console must show the throughput and latency of up to 1,000 nodes. We weighed two ways and built only the second.

- **The browser asks every node.** That is 1,000 TLS connections from each open tab, and every node must be
  reachable from the operator's desk and allow other origins.
- **The figures ride on the reports** that each lane already sends to the directory once a second (2325bb5). A report
  grows by 184 bytes, and the console makes one request, to the node that served it.

Nodes send a histogram and not their own p99, because quantiles cannot be averaged: one idle, stuck node would
look as bad as a busy one. The old histograms were of single stages, which cannot be added either, so there is a
new one from arrival to acceptance. Its quantiles are estimates between bounds about 1.5 times apart.

The price is that the console is blind while the directory is down, which is when it is most wanted. So a node that gets no answer
from the directory now says which nodes hold the directory and whom its own replicas wait for, and the alert rules use only each
node's own metrics.

A status of 1,000 nodes and 4,096 shards is 1.0 MB of JSON, so the console asks less often as the cluster grows: every
3 s at that size. That status was a real one multiplied, as in the browser test, and not one of 1,000 processes.

## Clients that all chose the first endpoint

Both SDKs used the first endpoint until it failed, so a fleet with one list loaded one node. Spreading each *call* would
break up batches and the order of a chain. Each *client* now shuffles its list (a48bc6d); shuffles, and not a random
start, so that a dead node's clients do not all land on its neighbour. Tests that harm the node in use ask for
the given order, so they do what they did before.

## What following the guide found

We formed the guide's six nodes on loopback addresses, as an unprivileged user and with TLS. Under 500 payments a
second we added a node, drained and removed one, renewed a certificate, restarted a node, stalled half the shards and
vouched, and replaced a disk. Of 76,500 payments none was wrong or unanswered. Prometheus 2.42 scraped it with the files in
`deploy/`, and during the stall six of the alerts became pending, as they should. The unit file passes
`systemd-analyze verify`, but that machine ran no systemd, so it has never started a node.

| what was wrong | now |
| --- | --- |
| With a zone not yet started, `status` said only that "the command may or may not have taken effect". | It names the nodes that are awaited. |
| `node new` without `--zone` prepared a node for a fourth zone, called `default`. | It is refused. |
| A renewed key that the node's user cannot read was ignored without a word. | It is logged. |
| A restart after SIGTERM logged "Corruption", for the unwritten end of the log's last file. | That library logs only errors. |
| We took `replication_lag_entries` for a replica's own lag. At a leader it is the slowest follower's, so the alert would have blamed the wrong node. | The alert and the runbook say so. |
| `curl -d '{}'` was told "expected value at line 1 column 2". | It is told which keys a payment has. |
| One address could hold 262,144 health or reflection streams, with no credential. | 1,024 and 8. |
