# Trying to break freezes and the Java SDK

Subject: Testing

A model that had written neither used both on real processes, from the manual. The judgements below are model-labelled. The build was bb62e925, on a crowded machine with its files in memory.

## Freezes amid faults

Four nodes and three witnesses kept two assets. Clients kept sending transfers and seizures of eight owners, with up to three inputs each, and recorded every answer. Meanwhile each asset's authority froze and thawed owners by the command, one in five of which was first killed.
The faults were kills of one node, of all nodes and of witnesses, pauses, old and empty disks, drains and splits.

| | seed 1 | seed 2 |
| --- | --- | --- |
| Orders, and their p50 and worst time | 62, 2.0 s, 4.1 s | 54, 2.1 s, 7.8 s |
| Payments sent | 12,006 | 10,191 |
| Forbidden ones first sent after an order had returned | 881 | 731 |
| Forbidden ones sent earlier, and absent when it returned | 729 | 642 |
| Of either, accepted before the next order | 0 | 0 |
| Final answers that the feed contradicts | 0 | 0 |

Seed 2 emptied two disks within 10 s, so five shards and the directory stopped until `node rebuild`. An earlier run of seed 1 gave no verdict, since the script misnamed a field of the feed.
Each run ended with a restore from the archive alone, seed 1's to a time before its last orders. Of 100 payments sent from the new nodes' start, exactly the allowed ones were accepted. New orders worked, and both audits passed before and after.

These did what the manual says: replayed and rival orders, a replaced authority, assets without one or without seizure, six commands at once, a store that was away, one owner over the limit, a seizure of 5,000 coins, the wallet and its statements.
A list may have a byte order mark, CRLF, blank lines, spaces, capitals and duplicates. UTF-16, bare CRs, quotes, a header or a second mark are refused, and freeze nobody.

## The Java SDK

200 threads paid once for each of 20 keys. A mock index gave 19 kinds of false or malformed answer. Only one got a signature, as below, and none hung a call.

**A frozen payer stopped everybody who shared its client.** A call kept its place, one of 64, while it retried, which suits overload. But `frozen` lasts for the whole deadline. Beside 100 such calls another payer's transfer took 24 s.
A call that is told `frozen` or `not_frozen` now gives up its place, and retries from a second budget. That transfer then took 40 ms. These are single runs. Go and TypeScript had the same code, and got the same fix. Python took at most 0.1 s beside 300 such calls.

## Left as it is

- **A frozen payer's transfer seldom ends with the code `frozen`.** Its payment expires within 30 s, so the last answer is `expired`. Python said that 300 times of 300, and Java named the freeze 11 times of 100. The doubt itself is right. [Fixed since.](../fixed-bugs/sdk-pays-a-part-again.md)
- An index that offers the same part of a payout in answer after answer gets it paid each time. Callers [take its word](../../docs/transfers.md#checking-a-body) that a key has not paid. A memory within one call would not help, since the caller repeats the call. [A call now has one all the same.](../fixed-bugs/sdk-pays-a-part-again.md)
- In a ledger whose founding asset has an authority, a registration in the first seconds is refused with "the last rotation has yet to finish".
- Java refuses an endpoint with `#zone`, and throws `ArithmeticException` for a timeout of centuries.

Not tried: an authority of several keys, network partitions, lost orders in a restore, and Java's HSM keys beyond its own tests.
