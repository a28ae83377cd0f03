# Ledger time, expiry and timestamps

Subject: Time and expiry

- **Decision:** Each shard's log carries a time that follows the median of its voters' clocks, at no more than ten times real speed.
  Only the home says `expired`. One hybrid logical clock gives both timestamps and watermarks.
- **Status:** In use since 1c58ff9.
- **Key figure:** With every clock a year ahead for 8 s, ledger time gained 71 s, and none of 76,213 payments failed.
- **What lost:** The leader's own clock, time with no speed limit, and a limit measured from ledger time; each is a planted bug. Separate
  messages for clocks, and timestamps that follow the clocks freely, were argued and not built.

## The problem

Nodes can drop old IDs only if a payment stops being acceptable at some point, and all replicas must agree on when. So expiry needs a
time in the log. Such a time can never go back, which makes one wrong step forward expensive. And an archive of many shards needs cuts
that contain every parent of every payment in them. [The architecture](../../docs/architecture.md#time) says how both work now.

## Who may say `expired`

An input's shard refuses a Claim past the expiry, so that no new claim can appear for an old payment. It is tempting to pass that refusal on
as `expired`. But that shard may be ahead of the home, and another validator may hold claims that were granted earlier. The payment may even
have been accepted long ago. So the validator asks the home, as it does for a spent input. If the home's time has not passed the
expiry yet, nothing is final, and the client gets the retry `expiring`.

The exhaustive model lets each shard pass the expiry at any step, in any order. It runs the real ledger and the real validator.

| case | states |
| --- | --- |
| a retry, the expiry and a rival | 184,984 |
| two claims, the expiry and a rival | 133,578 |
| a dry run and the expiry | 123,826 |
| a split and the expiry | 313,492 |

An idle shard's time is up to 5 s old, so a status query could say "not found" of a payment that had plainly expired. We did not shorten the
interval. A query that one entry would make final now waits for that entry.

## Getting the clocks to the leader

| option | verdict |
| --- | --- |
| Followers send their clocks once a second. | A new leader would know no clock for that long. A new ledger's first payments would be dated 1970, or would have to wait. |
| The directory publishes a time. | Shards would need the directory, which the promises forbid. |
| Eight bytes on every message between replicas. | Chosen. A leader has a majority's clocks as soon as it has their votes. |

A reading is never extrapolated, so a delayed message can only hold time back. With a voter silent there is no single median, only two bounds
on it. Ledger time takes the lower bound. The limit on expiries takes the upper, or else one dead voter and one slow clock would refuse every
payment after an hour. That let one fast clock admit any expiry, so the upper bound now [counts for an hour at most](scattered-expiries.md).

## What an idle cluster pays

One node of an idle `tollgate up`, with 12 shard replicas, over 40 s. The figures are from its `/metrics`.

| each second | 4451aa9 | 1dd41a8 |
| --- | --- | --- |
| syncs of the log | 0 | 2.1 |
| bytes written to the log | 0 | 645 |
| packets sent | 48 | 61 |
| bytes sent | 28,400 | 30,700 |

No cost depends on the size of the cluster. A node of a large one has three replicas, so we expect at most 0.6 syncs a second there, but have not measured it.

We nearly missed one cost. A checkpoint was due after 32 MiB of entries, which at ten bytes each is over three million of them, or half a year. The log's
index and a restart's replay would have grown all that while. An entry now counts as at least 128 bytes, like one that holds a single payment.

## One value for timestamps and watermarks

We had planned a counter and a separate watermark. But timestamps within a shard ascend strictly, so the last one already is a watermark, and the
freshest possible. A grant carries its shard's watermark and not the parent's own timestamp, so coins need store no time.

Timestamps follow ledger time, and share its speed limit. The price is that they are early after an outage: for 19 hours after a week off. Had they followed
the clocks freely, a few seconds of wrong clocks would have dated every payment a year ahead, on every shard, for a year. The first fault heals and the second
does not.

## Planted bugs

The simulator's random mix now makes one wall clock, several or all jump by up to a year either way, and switches the cluster off for a week. Up to 40% of
payments live for under 4 s. At 1dd41a8, 3,000 seeds had no violation, and each of these bugs was caught within the first four.

| bug | caught as |
| --- | --- |
| `leaders-clock`, `timestamp-moves-time` | ledger time is past the clocks of most voters |
| `uncapped-time` | ledger time ran faster than it may |
| `limit-from-ledger-time` | clients are still refused 30 s after the faults |
| `trust-expired-claim` | `expired`, although the home's time is not past the expiry |
| `expire-accepted` | `expired` of an accepted payment |
| `ignore-grants` | a payment is no later than its parent |
| `split-forgets-time` | ledger time went back |

One scripted attack, `second-vote`, had silently relied on an idle shard's log standing still. It now turns the idle entries off.

## On real processes

`tollgate-chaos --scenario clock-jump --seconds 0 --rate 2000 --coins 20000` gave the key figure. It shifts a process's clock with a preloaded
library of thirty lines. Linux's time namespaces cannot shift the wall clock, and a setting for it would have put a way to break a cluster into the server.

## What is left

Clocks that are all wrong for over half a minute push ledger time more than five minutes ahead. Payments with the default lifetime then expire at once, until
true time catches up. An alarm rises after about three seconds, but nothing stops the time by itself.

## In detail: how far ahead an expiry may be

An expiry may be at most an hour ahead (`max_lifetime_s`), since nodes must keep the ID until then. The leader checks that against
its voters' clocks, before it proposes. The answer is the retry `expiry_too_far`, and the validator aborts before it releases,
because a delayed copy of the Commit may be admitted later. With one voter silent and the other two clocks apart, the leader goes by the later
clock, but by no more than an hour past the earlier one, the ledger time, or what most clocks have reached, counting the witnesses'.
