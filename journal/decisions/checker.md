# Judging what clients saw

Subject: Testing

- **Decision:** The checker compares each answer with what was already known when its request was sent, and each run ends by trying to spend
  the coins.
- **Status:** In use. It now also [counts how long a payment is refused](starvation.md#why-our-tests-missed-it).
- **Key figure:** Checking 39.7 million exchanges took 92 s and 4.2 GB.
- **What lost:** A general linearizability checker (not built), and trusting the cluster's own `no_majority` answers.

## Background

**The problem.** Faults on real processes prove nothing unless something decides whether the answers were right, at
hundreds of thousands of payments a second, from several machines whose clocks disagree, and without trusting the
code under test.

## What we chose

**No search for an order.** A general linearizability checker searches through orders, and does not reach millions
of operations. We need none, because "accepted" and "spent" only ever become true. An answer is wrong if it denies
what was known before its request was sent, or affirms what nobody had yet sent. Each is one look-up. Only those two
rules use time, and only within one machine's record. A double spend, a changed answer or a rejection without a
cause shows in the merged sets alone. We did not build the searching kind to compare.

**End by spending.** Answers can look right over a wrong ledger, as when a loser's abort frees the winner's coins.

**Ten bytes of each ID.** Eight would leave 48 bits to tell apart the links of a chain, which share their slot. Keys
and amounts are left out, since a closing spend states them and the shard checks the statement. Records took 43 to 68
bytes an exchange. Judging 39.7 million exchanges took 92 s and 4.2 GB, on a machine with a load average above 100
(1a1e1af). Nobody has yet judged minutes of 500,000 a second.

**Cuts stall bytes, in proxies.** That needs no root, works one way, and delivers old messages late when it heals.
It cannot drop bytes, since TLS would notice.

**The scenario says when a majority was gone.** If the cluster's own `no_majority` answers paused the 10 s of promise 3,
the first bug that the scenarios found would have excused itself: it answered exactly that. Only a run against an
outside cluster, which cannot know better, trusts them.

## Where the tests were wrong

- **Unsent parents passed for starting coins.** The checker took any parent that nobody had submitted for a mint from
  before the run. A collapsed run then showed 16,684 "lost acks", and for some minutes we believed them. The load had
  built those parents, was still holding them back when it gave up, and had resubmitted their children. The record now
  lists the starting mints (1a1e1af). Judged again, the same record lost those 16,684 violations and kept the other 426,800.
- **`full-disk` expected the system's words**, "too large", where the node rightly says "the disk is full" (48ececf).
- **The closing checks were a flood of their own**: 16,384 open at once, whatever the load had been. On a starved
  machine one went unanswered for its minute and the rest were skipped. Payments in doubt then stayed so, and 16 coins
  looked spent by nobody. We traced six of those, and each led to an abandoned payment whose status was never asked. The checks
  are now paced by the run's rate, and payments in doubt come first (f3d72d6).
- **`zone-loss` counted slowness as a violation.** It waited for the load's backlog to go, which it never does on a machine
  too busy to carry the rate at all. That is now a figure, and what is demanded is that every shard serves without the zone.
- **A probe outlived the load.** It was cancelled just after the closing checks had been chosen, so nobody asked what
  became of it, and the checker rightly complained. Probes now end before the closing begins.
- **The light tests overbooked the machine.** Ten clusters at once, at a load average of 200, had median latencies of
  0.6 to 29 s at 500 payments a second, and nine of nineteen tests failed on the 10 s. One such cluster alone had 22 ms
  and used two cores. The tests now run one cluster for each six cores.

One complaint that looked false was left standing. A payment with no rival was told `input_held`, which the checker took
for a claim of 18 s. There was no claim, but the answer was untrue, so the system changed and the checker did not.
