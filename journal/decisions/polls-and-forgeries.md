# Polls, resends and forgeries

Subject: Overload and slow machines

- **Decision:** Look-ups have a third of each batch and payments the rest. Any replica says "accepted", and a copy joins its payment. A forger's signatures are checked apart and charged what they cost.
- **Status:** In use.
- **Key figure:** 2,000 payments that were each sent four times made 8,000 requests to the shards' leaders, and now make under 4,000.
- **What lost:** A fixed fourfold charge for forgers, looking for copies among all payments, and sparing a copy its signature check.

## Forgeries

The report was that one forgery in ten makes every signature cost 54 µs and not 8. We found that true only of a batch that nobody expects to fail. These are from `batch_sizes`, with IFMA, on a crowded machine, in µs a signature.

| forged | alone | batches of 4 | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- | --- |
| none | 14.8 | 21.0 | 10.7 | 8.0 | 6.8 | 6.8 |
| 1 in 300 | 14.0 | 16.4 | 9.0 | 7.3 | 7.0 | 7.1 |
| 1 in 100 | 14.2 | 17.8 | 10.5 | 10.1 | 9.9 | 10.3 |
| 1 in 30 | 14.4 | 18.9 | 13.2 | 13.9 | 18.3 | 16.3 |
| 1 in 10 | 14.8 | 24.7 | 23.5 | 28.3 | 31.5 | 32.4 |

We had guessed that a signature alone costs 50 µs, which is another library's figure. A stream that forged was already checked one by one, so it cost twice as much and not seven times. Three things were wrong.

- It was charged four times, from one forgery in 256 on. The true cost is 1.6 times at one in 100, and never over 2.5 times.
- The others' payments in its batch waited until it was checked.
- A failed batch was halved down to four signatures, where checking each alone is cheaper. So were sound batches of four or five.

With one in ten forged, a batch of 64 now takes 24.3 µs a signature where it took 32.4, and 16.2 if that is expected. With none it took 5.4. These too are single runs.

## The scenarios

Each is one run of 10 s, on a machine with a load average of 70 to 150, and with the server built with little optimisation. The capacity was given and not searched for.

| scenario, payments a second | nodes | others' goodput | others' p99, ms: calm, then during |
| --- | --- | --- | --- |
| `polls`, 4,000, with 1,334 pollers | before | 0.997 | 63, 129 |
| | after | 0.992 | 40, 129 |
| `forger`, 15,000 | before | 0.997 | 89, 75 |
| | after | 0.988 | 113, 129 |

So these runs show no gain, and `polls` misses the aim that p99 at most doubles, before and after. We did not find out how much of that is the generator's share of the cores.

## On a quiet machine

These are three turns each on a 32-core EPYC without IFMA, with files in memory. "Before" is 3b03aba3. No answer was wrong.

| | before | after |
| --- | --- | --- |
| `retail`, 9 nodes with `cores=2`, 72,000 a second, 10 s: µs a payment | 124.0, 118.6, 120.0 | 115.5, 119.5, 122.9 |
| its p50, ms | 15.9, 14.9, 15.5 | 14.7, 15.4, 16.0 |
| its p99, ms | 35.3, 33.0, 34.3 | 32.3, 33.8, 34.8 |
| `after-outage`, 6 nodes, 50,000 a second, 6 s: µs a payment | 243, 235, 243 | 234, 234, 234 |
| p99 of its group `main`, ms | 87, 80, 81 | 68, 80, 94 |
| of `forger` | 91, 79, 87 | 73, 79, 96 |
| of `tills` | 279, 272, 276 | 264, 270, 285 |

So the changes neither gain nor cost anything beyond noise, except perhaps 3% of the CPU under polls. Both accepted 99.4 to 99.7% of what `main` offered. The shares and the charges act only when a node's queue is full, and we timed no such run. Nor did we time each change by itself.

## The scenarios on a quiet machine

These are three runs of 19cf4ec4 on a 32-core EPYC, with files in memory, halves of 4 s, and `--capacity 100000`. That capacity was given, and is below the true one. No promise was broken.

| | the others' goodput | their p99 in ms, calm and then during | the nuisances' own p99 |
| --- | --- | --- | --- |
| `forger` | 1.00 each | 31, 30; 31, 29; 30, 29 | 35, 31; 35, 30; 34, 29 |
| `polls` | 0.996 to 1.00 | 37, **93**; 36, **82**; 44, **150** | 39, 102; 38, 87; 48, 155 |

So `forger` meets both aims. `polls` keeps the goodput, but **its p99 grows 2.3 to 3.4 times, where the aim is two.** Its copies add two thirds to the signatures, and the clients run on the same cores. We did not profile it.

## In detail

- **Suspicion** is the forged share of about the last 1,024 signatures, and all of a rejected payment's count. Above one in 200 the stream is checked apart, in the size of batch for which `Backend::best_batch` expects the least cost.
- A client that is silent for a second is forgotten. So a token can spoil about one shared batch a second.
- **Shares** are counted in the queue's cost, in which a look-up is 96 and a payment about 550. A third is what ten polls take beside a payment and two copies. Look-ups no longer count as a stream's demand.
- **"Accepted"** comes from a replica that has caught up since its start, does not contradict the archive, and has not logged the token's revocation. Members already gave it on these terms when a leader was late.
- **A copy** joins only the same bytes, since another issuer's or another policy's signatures can get another verdict. It joins only its own client's attempt, or a stranger could keep it waiting behind one that is refused.
- A copy is not told `parent_unseen` or the like, since the parent may have been acked before the copy was sent.
- A look for a copy costs a miss in the history and two in maps, on the lane. So a lane looks at one ID in 32, and at 16 more payments for each copy that it finds.
- **A waiting status query** is repeated by the node that has it. That saves the client's packets, but not the leader's reads, and it learns of the decision up to half of its wait late. Parking it at the home would cure both, and needs a new request between nodes.

## Not done

- A copy's signatures are checked again. Skipping that needs the accepted bytes, or a hash of them, at the signature threads.
- Copies at different nodes still make an attempt each until the payment is accepted.
- The Python, Go and TypeScript clients do not send `wait_ms`.

## For whoever bounds the open work

- The lane's mailbox paces by the number of requests, so there a look-up weighs as much as a payment. Credit should count the two apart, and a copy that joins or is answered at once should return its credit.
- The cost of 96 for a look-up is a guess. One that a replica answers is far cheaper, and one that needs the leader may be dearer.
- The Rust client still drops a link that has owed one answer for 4 s, even while others arrive on it. Look-ups may wait for longer than that, so a backlog of them becomes [reconnecting](../fixed-bugs/reconnect-storm.md).
- A hundred tokens get a hundred shares. So under overload, a crowd's payments and copies outweigh one large client's.
