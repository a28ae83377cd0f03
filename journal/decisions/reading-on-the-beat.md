# Reading clients once a beat

Subject: Packets and links

- **Decision:** A follower on the beat reads its clients' streams and checks their signatures in one batch, just before it writes to its leader.
- **Status:** In use.
- **Key figure:** On nine local nodes at 50,000 a second, the API's threads woke 2,300 times a second where they had woken 7,100 times, and the signature threads 1,300 against 3,500.
- **What lost:** On paper: doing this work on the lane's thread, sleeping in the runtime's hook for parking, and muting sockets with `SO_RCVLOWAT`.

## The problem

On 63 two-core machines at 300,000 a second, a follower had 8,300 payments a second. Its signature thread woke 1,000 to 1,300 times a second, so a batch had about eight signatures, and each cost 26 to 36 µs.
Its API thread woke 1,400 to 1,800 times and sent 1,800 packets. The profile of that thread is flat, since every step of TCP, TLS and HTTP/2 finds its caches cold. Yet requests leave a follower only 143 times a second.

The floor is one wake of each thread for a beat, one for the responses, and one read and one write for each stream.

## The design

- **The sockets of streams have a poller of their own,** which the node asks once a beat. So their packets wake nobody. Other connections, such as the feed's and an admin's, and all writing, are as before.
- **The reading begins as long before the stop as it usually takes.** If it takes longer, the round waits for up to 1.5 ms, which the leader's later stop absorbs. A margin for the worst case would have delayed every payment.
- **A heavy beat is read in up to four parts,** of about 60 payments each. So checking overlaps with arriving, and nothing bounds what a beat can take.
- **The answer to a look-up waits for its stream's next verdict,** for 15 ms at most, and only if the stream is owed one. [A pause for all responses](small-clients.md) has since replaced that.
- **A lane gets one flat batch,** with a list of whose the requests are. A suspected forger's requests are decoded and checked after that batch has left.

| option | why not |
| --- | --- |
| The lane's thread does it all, as in a prototype | It saves two more wakes a beat, or about 0.3 µs a payment. But handshakes and forgeries would delay Raft, and it lost a quarter of the capacity. |
| Sleeping in the runtime's hook for parking | It is shorter, but it delays every step of the feed and of admins' calls too. |
| `SO_RCVLOWAT` | It needs two calls for each socket and beat, whether or not that has input. |
| Clients that send in step with the beat | It needs a margin of about 2 ms for the trip, which is all the wait that it would save. It would save perhaps a third of their packets. Not built. |

## Figures

These are single runs of nine local nodes with `cores=2` and TLS, at 50,000 a second, on a machine with a load average near 100. So only the wakes are to be trusted. Each cell has cores, and wakes a second, of all nodes.

| | API, before | after | signatures, before | after |
| --- | --- | --- | --- | --- |
| `retail` | 0.68; 7,068 | 0.41; 2,301 | 0.96; 3,467 | 0.69; 1,337 |
| `gateways` | 2.11; 11,419 | 1.65; 5,525 | 1.09; 5,031 | 0.88; 2,915 |

The flat batch came later, with a change by which a connection polls its timers and tokens only when they fire. Neither was measured by itself.

## On 63 machines, and two mistakes

At 52790ed1 and 500,000 a second, a follower's signatures still took 25 µs a payment, and its API 11, on hosts with slower processors. Nine tenths of the first were the library, its copies and the kernel. A follower still sent 2,500 packets a second.
That build was not compared with one that lacks only this change.

- **One yield does not wait for the other tasks.** The runtime also ends it at every 61st poll, so some streams could be read after the call, and then waited a beat. We found that by reading, when the median payment spent 6.9 ms in admission.
  83a68b77 yields once more, and reads in parts of 60 payments, not 150. We have not measured it.
- **A stream relied on its check of the token** to look for room again. Polling that check apart hid it, and a test hung until 61703f3e.

## Handshakes

Two profiled runs of `gateways` on that crowded machine collapsed, and clients reconnected. A fifth of the API's time was then P-384 arithmetic, although [our keys are P-256](links.md).
The TLS library lists that curve first for the exchange of keys, so every handshake of a node or a Rust client used it. They now offer X25519 first.
