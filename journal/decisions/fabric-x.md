# What really limits Fabric-X, and why it does not limit us

Subject: Claims and rivals

- **Decision:** Tollgate has no global order of payments. Only a coin's own shard orders the payments that name it.
- **Status:** Stands.
- **Key figure:** Fabric-X's serial stages had ceilings of about 100,000, 200,000 and 300,000 transactions a second.
- **What lost:** One ordered stream of blocks. Our first guess, that the orderer was the limit, was wrong.

## The question

Fabric-X is the fastest well-known ledger for this job. Before building another we wanted to know what stops it, so as not
to build the same limit again.

## The wrong guess

The usual answer is "a central orderer, and version checks block by block". That is mostly wrong. Its orderer shards the
batching and agrees only on digests (about 430,000 a second, as published; we read it and did not run it). Its committer
builds a dependency graph, so independent transactions commit in parallel, even across blocks.

## What was measured

Committer v1.0.4 (08a469d2) on 12 cores of a shared AMD EPYC, with a mock orderer and no TLS. Each serial stage was run with
the others mocked.

| stage | ceiling, a second |
| --- | --- |
| The sidecar appends a block: one goroutine, and an index entry for each transaction | 100,000–111,000 |
| The sidecar prepares a block: one goroutine (seen with that index taken out) | 205,000–209,000 |
| The coordinator's dependency graph: one mutex, no faster beyond 4 cores | 270,000–300,000 |

With one unreplicated PostgreSQL it committed 40,000 a second at a p99 of 560 ms and 230 µs of CPU each. A chain of dependent
transactions ran at 125 to 190 a second.

Take away one ceiling and the next appears, because they have one cause: **an ordered stream has one consumer.** Every
transaction passes through one sidecar and one coordinator. A patched fork has been reported at 499,000 a second on 19 machines
of 64 cores, with a mean of 519 ms, inserting keys and never spending one; we did not reproduce it.

## What we do instead

Coins need no total order. Two payments must be ordered only if they name the same coin, and that coin's shard can do it alone.

- No process sees every payment. A payment touches one validator, its home and the shards of its other inputs.
- The work of a dependency graph is done by each shard's leader, for its own coins only.
- A child enters the log right behind its parent without waiting for the parent's commit, so a chain is limited by CPU and not by
  round trips.
- The directory is not on a payment's path.

We give up a single sequence of all payments, and tolerance of machines that lie. What is left to grow with the cluster is the
number of pairs of nodes that talk. The measured results are in [docs/performance.md](../retired/earlier-figures.md).
