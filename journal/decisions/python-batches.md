# Batching Python's submissions

Subject: SDKs and the wallet

- **Decision:** `submit` goes alone while fewer than four calls are under way. Otherwise it joins a batch, which leaves when one of them ends, or after 20 ms.
  Once payments share batches, none goes alone, and two calls are the limit.
- **Status:** In use.
- **Key figure:** 2,000 asyncio tasks made 7,109 payments a second at 103 µs of CPU each. With a call for each payment, no number of threads got under 3,000 µs.
- **What lost:** One HTTP call for each payment.

One thread made about 270 payments a second, and more threads made no more. Each call costs about 3 ms of the interpreter, so the calls had to become fewer.

These are payments a second, with the client's CPU time for each. The payments were mints, signed beforehand, sent to the three nodes of `up`. The machine had 32 cores and a load of
about 200, so trust the CPU times more than the rates. Where there are two figures, they are two runs.

| callers | a call for each | gathered |
| --- | --- | --- |
| 1 thread | 45 and 84, at 3,428 and 3,069 µs | 54 and 93, at 3,082 and 3,120 µs |
| 16 threads | 141 and 214, at 3,428 and 3,866 µs | 319 and 504, at 1,238 and 1,325 µs |
| 256 threads | 123 and 136, at 4,680 and 5,838 µs | 1,961, at 254 µs |
| 256 tasks | | 3,298, at 181 µs |
| 2,000 tasks | | 7,109, at 103 µs |

So the aim of 5,000 was met with many tasks, and at first missed with threads. Gathering alone gives 18 times less CPU at 256 threads. Tasks in place of as many threads save a further 29%.

The cost is that a node answers a batch only when it knows every outcome. A payment that waits for its parent delays its batch by up to 2 s, once: its retries go without those that are final.
That is why a client with few calls under way does not gather. We did not try another limit than 20 ms, or gRPC's stream, which has no such wait but would make `grpcio` a dependency of every user.

## Threads

When a batch was answered, its first callers to wake found a free place and went alone. So most calls carried one payment. Now a client whose last batch had several payments sends none alone.
These runs used TLS, on the same machine at a load of about 90.

| threads | before: a second, and µs of CPU each | now |
| --- | --- | --- |
| 16 | 430 at 1,527; 535 at 1,373; 664 at 1,608 | 670 at 493; 654 at 641; 808 at 766 |
| 64 | 1,241 at 506; 1,392 at 532; 1,840 at 558 | 1,743 at 275; 2,087 at 266; 2,771 at 257 |
| 256 | 2,924 at 237; 3,399 at 225; 3,956 at 275 | 3,359 at 156; 4,479 at 171; 5,553 at 181 |
| 1,000 | 3,970 at 221; 3,832 at 218; 4,793 at 261 | 4,098 at 220; 4,697 at 221; 5,787 at 237 |

Only the third run of each had priority over the machine's other work, and only it reached 5,000. With four batches at once, 256 threads took 196 µs, and with one 150 and 162. We chose two, so that a batch
that waits for a parent does not hold up the next. Starting the batch's thread outside the lock gained nothing that we could measure by itself. In a profile, over half of the client's time was in the kernel, mostly waking threads.

## Tasks

At efbd08f3, 256 tasks made 4,784 to 5,749 payments a second, and 256 threads 4,198 to 5,071. These were transfers, signed beforehand, sent without TLS to three nodes on 20 cores of a busy machine.
Starting the batch's thread hands it the interpreter, so it left with the first caller to come back. A crowded client's batch now waits 1 ms first. And a loop is woken once for all outcomes that come together.

| two runs: a second, at µs of CPU each | 256 tasks, a waking for each | 256 tasks, one waking | 256 threads | 16 threads |
| --- | --- | --- | --- | --- |
| The batch only yields | 5,337 at 170; 5,021 at 184 | 7,090 at 93; 7,277 at 86 | 4,279; 4,184 | 1,004 at 520; 960 at 568 |
| **It waits 1 ms** | 6,769 at 130; 6,146 at 149 | **8,932 at 70; 7,278 at 84** | 4,905; 4,433 | 1,010 at 371; 1,004 at 386 |
| 3 ms | 6,129 at 136; 7,354 at 108 | 8,729 at 63; 8,583 at 60 | 4,461; 4,607 | 903; 916 |
| 6 ms | 7,847 at 86; 8,288 at 88 | 8,393 at 54; 7,727 at 70 | 3,982; 4,465 | 749; 786 |

One waking gained nothing while the batch did not even yield: 4,844 to 5,587, against 5,047 to 6,531.

Threads stay at about 5,000, since each must be woken. Having each wake the next, so that fewer queue for the interpreter, gave 5,069 to 5,487 against 4,733 to 5,121.
We tried that only in the timing script, since an interrupted thread would break the chain.
