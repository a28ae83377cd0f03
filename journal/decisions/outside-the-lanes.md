# CPU outside the lanes

Subject: Speed

- **Decision:** A node's signature threads share one gap between small batches. Without IFMA a batch has 24 to 47 signatures. A node has one network thread for eight cores.
  The `release` profile stays as it is.
- **Status:** In use since 2282f53, fa39b1a and 8dd91e9.
- **Key figure:** Without IFMA, a payment takes 2.1 to 2.3 µs less of about 87. One network thread may save up to 1 µs more.
- **What lost:** One unit of code generation (it saves 2.2 µs, and doubles the build's time), x86-64-v3, a lower priority for background threads, and an allocator that keeps free memory for longer.

## The problem

Six nodes without IFMA took 91 µs a payment at 200,000 a second, against 87 at e2d949f. On 63 two-core machines, CPU sets the p99.
These are the shares of the servers' samples in `perf record` at df3f824, on a machine that other work was using too.

| threads | six nodes, the fallback verifier, 100,000 a second | 12 nodes of two cores, IFMA, 60,000 a second |
| --- | --- | --- |
| lanes | 40% | 48% |
| signatures | 35% | 12% |
| network | 8% | 16% |
| log | 2% | 16% |
| API | 4% | 7% |
| archive, checkpoints and history | 9% | 2% |

With the 12 nodes, half of the network thread and three quarters of the log's are in the kernel, where the largest items are sleeping and waking.
The archive's share of the six is mostly the kernel clearing fresh pages.

## How we measured

Runs that follow each other on a 32-core EPYC without IFMA differ by 3 to 10 µs, which hides every gain here. **Two clusters that run at the same time agree far better,** because the host
treats both alike. So each comparison is two of

```sh
tollgate bench --nodes 3 --set cores=5 --set signature_backend=fallback --coins 1000000 --rate 100000 --seconds 6 --warm-up 1
```

side by side, three times. A node there has the load of one of six at 200,000 a second, with fewer links.

| comparison | µs a payment, without → with | |
| --- | --- | --- |
| the changes to batches and the archive's buffer, against 87c17fa | 92.3 → 90.2; 87.1 → 84.8; 87.3 → 85.2 | kept |
| one network thread and one API thread, in place of two of each | 85.4 → 84.3; 84.1 → 83.1; 83.1 → 81.9 | kept for the network |
| `codegen-units = 1` | 89.3 → 87.2; 84.8 → 82.3; 83.3 → 81.3 | not kept |

The first row's changes were not measured apart, and its newer build also had that day's fixes to other code. With six nodes, in turns, they gave 158.7 → 155.7, 154.8 → 146.6 and 143.2 → 149.8 µs at
50,000 a second, which shows nothing, and about 1 ms more at the median.

## What we changed

- **The gap between batches belonged to each thread.** Without IFMA a node of five cores has five signature threads, so one was nearly always ready, and each small message from a client
  became a batch. A signature costs 38 µs alone, 22 in a batch of 8 and 18 in one of 32. Admission now keeps one gap of 1.5 ms for all threads. About 25 payments need not wait for it.
- **The fallback's batches are smaller.** It gains little beyond 32 signatures, and a forgery makes it check one to two times the batch again. With one forgery in 1,000,
  `batch_sizes` gave 18.9 µs at 16, 19.9 at 32 and 21.7 at 64, in one run.
- **An archive file's buffer has its size from the start.** It used to double its way to 8 MiB or more.
- **One network thread for eight cores.** We had [seen this gain before](one-machine.md#a-second-round-fe9be44-to-d7bae7c), and left it because clients then shared that thread with Raft. They no longer do.
  The API keeps its threads, since we have not tried fewer against [hostile clients](hostile-clients.md). So part of the second row's gain may be missing.

## What gained nothing, or too little

- **One unit of code generation.** A clean `cargo build --release -p tollgate` took 258 s in place of 125 on 32 cores, though 16% less CPU time. Every edit and every run of CI would wait for that,
  and `dist` has the gain already. We did not try thin LTO again, which had [gained nothing](one-machine.md#what-did-not-help).
- **x86-64-v3.** With the builds of `batch_sizes` sharing one core, it saved about 4% of a signature with the fallback, and about 1% with IFMA. That does not pay for a program that older processors cannot start.
- **Niceness 5 for the archive, checkpoints and history** (390b210, removed in the next commit). We expected their bursts to be the p99 on two cores. Two clusters of six nodes, each node pinned to two cores of which it used one, ran side by side
  at 66,000 a second for 24 s. The p99 was 41.7, 37.4 and 35.8 ms without it, and 57.3, 37.4 and 35.3 with it. It might still help a fuller machine.
- **Keeping free memory for 20 s in place of 4** (`MIMALLOC_PURGE_DELAY=5000`). In a profile, never returning memory had removed about two fifths of the time spent clearing huge pages. In the same pinned clusters, CPU went from
  94.9, 90.2 and 91.0 µs to 94.2, 90.6 and 89.8, p99 did not move, and the nodes held 5 to 7% more memory.
- **Another library.** `ed25519-simd` needs IFMA at compile time, so it cannot be the fallback. We found none that is quicker without IFMA. A batch equation of our own could decode each point only once in
  a search for a forgery, which we estimate at 1 µs. That is too little for writing cryptography ourselves.

## What is left

- Decoding points is 28% of the fallback's time, and multiplying them most of the rest. Both are inside the library.
- With 18 nodes on the grid at 30,000 a second, on a busy machine, `ss -ti` showed that 15 to 16% of the packets between nodes were bare TCP acknowledgements, which the budget of packets does not count. As we understand it, Linux sends
  one when a second packet arrives before the node has written back. Where [packets are dear](many-small-machines.md), links whose two ends write strictly in turn might save them.
