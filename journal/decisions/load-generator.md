# The load generator

Subject: Testing

- **Decision:** The generator signs cheaply: with nonces in steps for a local cluster, whose keys guard nothing, and from a table of multiples for any other. Beside a local
  cluster it also signs ahead, if the run fits in memory. Otherwise another thread signs, a little ahead of the one that sends.
- **Status:** In use.
- **Key figure:** At 200,000 a second it takes 0.8 of a core, where it took 3.
- **What lost:** Preparing only the signatures ahead, and a general signer for remote runs.

## Background

**The problem.** It must send 500,000 retail payments a second from the machine that also runs the servers, with
200 million coins, and go on for half an hour. On separate machines its cost decides how many we need. And it must
not make the workload easier than it says.

All figures are from a 32-core Xeon (Emerald Rapids, with IFMA) that other work kept busy, at load averages of
45 to 90. The far end was a scratch server that accepts everything at once, so the workload was `retail` without
rivals, forgeries or unknown IDs.

## Signing: ahead of time, or cheaply

An ordinary signature took 9 to 11 µs, so 500,000 payments a second would need about six cores.

1. **Whole payments, signed ahead.** Not built: a retail payment averages 335 bytes, which is 10 GB a minute.
2. **Only the signatures, ahead** (85be130; measured at 43669d7). A copy of the deterministic generator runs first
   and keeps 70 bytes a payment. The sender makes the same payments again and attaches them.
3. **Nonces in steps** (0bcd02d). The owners' keys guard nothing, so their nonces need not be secret. If each is
   the last plus a constant, the point `R` costs one addition, and 128 of them share one inversion.

| µs a signature, two rounds of 51,200 | sign | verify in batches of 64, IFMA | the same, fallback |
| --- | --- | --- | --- |
| ordinary | 11.2, 9.0 | 8.8, 8.6 | 38.3, 28.7 |
| nonces in steps | 2.5, 1.6 | 8.5, 9.1 | 38.0, 33.6 |

The verifier does the same work on both, as it must: every `R` and every `s` differs, and it weighs them at random.

| 500,000 a second for 10 s, 200 million coins, three runs each in turn | signed ahead | nonces in steps |
| --- | --- | --- |
| cores during the window | 2.8, 2.5, 2.7 | 3.5, 3.1, 3.5 |
| CPU-seconds of the whole command, of which about 10 make the keys | 143, 116, 121 | 46, 43, 44 |
| seconds from start to end | 20, 33, 40 | 13, 13, 13 |
| peak memory | 1.6 GB, and 35 MB for each further second | 1.0 GB |
| furthest behind its plan, with four threads | 85, 49, 307 ms | 802, 1,027, 590 ms |

**We chose nonces in steps.** They cost 0.7 of a core more in the window, which is 2% of this machine. In return
a run of any length starts at once, a load machine does a third of the work in all, and the second generator, its
thread pool and its memory budget are gone. The last row is the price: four threads were each 80 to 90% busy and
could not catch up after being descheduled. `bench` then took a thread for every 80,000 payments a second. One such thread, over TLS on a
busy Xeon, fell behind for good, so it is now one for every 40,000.

The issuer's key may be real, so mints are signed in the ordinary way.

## The regression at the client

On 63 machines the slowest percent spent 91 to 200 ms in the stage `client`, against 15 at f27bd9e. The dispatcher had gained three lines since then. But 9d048065 had made remote runs
[sign securely](../fixed-bugs/bench-mints-real-money.md), with a scalar multiplication and an inversion for each signature, and `bench` still took a thread for every 40,000 a second.
Such a thread could send only 32,000, so near that rate it hardly caught up after a delay. Local runs use the other signer, and never showed it.

A nonce need not depend on the message if it is random. So its point is now a sum of 21 entries of a table, and 128 points share an inversion (61a51bda). These runs had one thread, `--endpoints` and TLS, on a shared machine.
The second column also has the thread's own networking, described below.

| offered | 8dd51726: cores, p99 | 87147f8c |
| --- | --- | --- |
| 25,000 | 1.01, 38 ms; 1.02, 40 ms | 0.48, 35 ms; 0.48, 35 ms |
| 40,000 | 1.08, 1,450 ms, of which 1,396 in `client` | 0.67, 54 ms |

On 63 machines at 500,000 a second, the slowest percent now spend 16 ms there.

## Signing ahead after all

We had rejected this for its 10 GB a minute. But beside a local cluster every core of the generator is one that the servers lack, and a 32-core machine has the memory.
These are three probes of each, in turns, at 200,000 a second on a quiet 32-core EPYC without IFMA, with one part of 87147f8c switched off.

| | generator's cores | the median's ms in `client` |
| --- | --- | --- |
| **all** | 0.82, 0.78, 0.81 | 5.9–6.2 |
| signing as it sends, on five threads and not two | 2.17, 2.45, 2.18 | 9.0–9.9 |
| links on the shared runtime, and not on each sending thread | 0.98, 0.95, 1.01 | 6.0–6.4 |

That is 4 µs a payment, so about two cores at 500,000 a second. No local cluster could yet take that rate. Offered 400,000 and with a deep backlog, the generator took 2.0 cores.
Copying a payment twice and a handful of cache misses would take about 1 µs. The profile is flat: the tracker's table has 26%, the dispatcher's 20%, and copies and counts of references 15%.
Halving it would free 3% of the machine, and we stopped there.

- The price is a pause before each run, of 5 µs for each payment of a thread.
- We first gave a thread 170,000 a second. On a shared machine it was then up to 80% busy, so it gets 125,000.
- Payments that were signed and never sent are undone, or a search for capacity would lose its coins at the first overload.
- An import takes 13 µs a mint at the generator, and about 31 at six nodes. The fast signer would save a quarter of that, but needs the issuer's secret scalar, which `SecretKey` does not give out. We left it.

## Signing beside the sender

On load machines the sending thread still signed, so a burst waited for its own signatures, and after a stall the backlog did. That lag is in every latency, since those run from the planned time.
In one run on separate machines, the median second's worst lag was 45 ms.

Each sender now has a thread that keeps up to 33,000 payments signed, in batches of 64. A payment's expiry counts from its planned time, so the lead does not shorten its life.
These are probes in turns, of `gateways` at 30,000 a second for 7 s. The generator had two cores, and three nodes of 1.2.0 had seven others, on a machine that was also building.

| | the median second's worst lag, ms | the run's worst | p50 / p99 | generator's cores |
| --- | --- | --- | --- | --- |
| signing as it sends | 9, 8, 9 | 11.2, 9.7, 14.0 | 31 / 57, 33 / 57, 30 / 56 | 1.71, 1.67, 1.73 |
| **signing alongside** | 5, 6, 7 | 6.8, 6.5, 8.5 | 30 / 60, 29 / 56, 33 / 63 | 1.77, 1.81, 1.91 |

So a third of the lag went, for a tenth of a core, and the latencies did not move beyond their noise. We had hoped for more, but the gateways' packets nearly fill those two cores.
What is left now shows: `bench` also gives the latency from the sending, whose p50 was 0.6 to 0.9 ms lower here, and its p99 0.5 to 1.3. **None of this is a gain of the cluster's,** so builds must be compared under one generator.

- We did not sign whole runs beforehand on load machines. It takes 10 GB a minute at the target, and the pause could miss `--start-at`.
- The fault tests still sign as they send, so their loads are as they were.
- Once a payment expires, any that is signed ahead may descend from it. Those are undone, and the sender signs for itself until the run ends.

## Ways in which a generator flatters the servers, and what we do

- **Spending coins in the order of their minting.** Our first plan had each owner spend its coins from the first
  on. A short run would then touch only the first few million coins, which fit this processor's 260 MB of cache.
  Each owner now starts at a place of its own. The two coins of a mint belong to different owners.
- **Forgeries that fail early.** Random bytes are mostly refused before any curve arithmetic. Ours are well formed
  and made with the wrong key, so they spoil a batch and have to be searched for.
- **Status queries that a cache can answer.** They go to any endpoint. One in twenty asks for an old mint, which
  is on disk, and one in twenty for an unknown ID, which needs a quorum read.
- **`null` for an infinite p99.** In jq and JavaScript `null <= 100` is true. We print 1e9.
- **Some of the servers.** CPU for each payment is given only if every node was measured.

## What went wrong

- The first run at full rate had one second with a p99 of 95 ms, against 2 to 13 in the others, and the generator
  99 ms behind. We put it down to the table of earned coins doubling, and now reserve it. The machine was too
  busy to confirm that.
- We kept the bytes of every payment for a second, to resubmit one in a hundred. Freeing them cold was 7% of the
  profile. Now the choice is made when a payment is first sent.
- Outputs wait a second before they go back to their owners, so that exactly one payment in ten spends a fresh
  one. With few coins and a high rate, all coins ended up waiting. Now at most half do, and `bench` says so.
- Payments that were still unsent 2 s after the window counted as unanswered. On a starved machine that blamed
  the cluster for 188 payments which it never saw. The generator now catches up for as long as it has room.

## Importing twice

A mint's ID must be the same when an import is repeated, and differ between two sets that happen to share rows.
Row numbers alone would silently drop a coin in the second case, and the file's name would mint twice after a
rename. So each mint carries a fingerprint of all the rows. The price is that a file with one row changed is a new
set; to make that rare, every row is checked before anything is minted.

## In detail: the generator's links

- **The generator's clients are the SDK's,** and follow the [rules for clients](../../docs/protocol.md#rules-for-clients) with the same code. Each
  thread is one client, which [routes](../../docs/protocol.md#routing) if it is busy enough. A node answers each link in packets of its own, so the threads of all load
  machines divide the endpoints evenly, and give each node about three links. With 63 nodes and 16 threads in all, each thread has 11 links. So give every load machine all the nodes' `api_address`es, the same `--seed` and `--threads`, and no more threads than it needs.
  `--links` sets another number. In `gateways`, each gateway is a client with three links that it draws at random.
  On fewer than eight nodes it has fewer, since a node allows one token 256 streams.
