# Offers: three hops in place of four

Subject: Claims and rivals

- **Decision:** A first attempt sends its Commit to the home along with its Claims, and the inputs' shards grant to the home directly. A short
  `CommitOffer` from the validator is the fallback.
- **Status:** In use since ca15220.
- **Key figure:** In the simulator, 97% of 12,000 Offers on a sound network were committed by their grants, and no payment was sent twice.
- **What lost:** Dropping a grant that comes before its Offer; sending the whole Commit again as the fallback; offering the links of a chain.

## The problem

A payment with an input on another shard made four hops: Claim, grant, Commit, answer. On a large cluster a hop waits for a round of packets
and often for a relay, so it is a large part of the latency. The grant's trip through the validator decides nothing, since the validator
only counts grants. This entry has no timings from separate machines. The machine that we built it on was too crowded to measure one hop.

## What we chose

Only the chosen options were built. The others lost on paper.

| question | options | why |
| --- | --- | --- |
| A grant arrives before its Offer. | Drop it, or **keep it for a second**. | The two take different routes, and a busy link can delay an Offer by more than a Claim takes. Keeping it costs no new table: the entry is simply made by whichever comes first. |
| A grant or an Offer is lost. | Wait for the resend timer; always send the Commit as before; **send 56 bytes, and the Commit only if the home lacks the Offer**. | The timer costs a second at every change of leader. A second Commit doubles the largest message of every payment, and the home would screen it too. |
| How does the home know that it need not ask for the Commit? | Look in its queue and history, or **keep the entry until `CommitOffer` comes**. | A Commit may also be parked or in the backlog. Asking for a copy of those would add work exactly under overload. |
| How do grants travel? | A message of their own, or **as requests of the lane's validator**. | They then share its batches, its map and its detours, with no new routing. |
| How is the table kept fair? | Count each client's bytes at every Offer, or **only when it is full**. | An entry can be dropped without a reply, so the rare eviction may be crude, and the usual path is one hash look-up for each message. |
| Are chains offered? | Yes, or **not while the parent is still claiming at this validator**. | The home would take the links up in the order of their grants, and judge most of them twice. |

An Offer is owed no reply until its claims are granted. Otherwise one slow input would make every home look congested.

## How many save the hop

| where | by the grants | by `CommitOffer` | Offer missing |
| --- | --- | --- | --- |
| simulator, 6 nodes, no faults, 100 seeds (a script changed for the purpose) | 11,659 | 341 | 0 |
| `tollgate bench --rate 5000 --seconds 8 --coins 200000`, 6 nodes on a crowded machine, f4b875c | 24,508 | 2,145 | 0 |

With six nodes, a third of the validators are on the node of the home or of the input. Their word then makes as few hops as the grant,
so it should often win without any loss. We did not check that this explains the whole second column.

## The shortcuts

The exhaustive check gives the real `Attempt`, `Offers` and `ShardState` to stateright. It had no late replies, on the argument that to hear a
reply late is only to send the next request late. That is false once the home can answer before a grant arrives, so grants can now be late.
Each of these is a planted bug, and `plant-bugs.sh` shows that both the check and the simulator catch it.

| bug | the shortcut | steps in the check | in the simulator |
| --- | --- | --- | --- |
| `trust-refusal` | Release without Abort, because a rival held an input. | 8 | the attack `late-offer` |
| `trust-spent` | Release without Abort, because an input is spent by nobody named. | 7 | `scrambled`, 3 seeds of 197 |
| `late-grant` | Release a grant that comes after the ticket was given up. | 5 | random seeds |
| `early-answer` | Release a grant that `accepted` has overtaken. | 5 | random seeds |
| `trust-drop` | Release because the home does not have the Offer. | 4 | random seeds |
| `any-ticket` | Take a grant of another ticket. | 4 | random seeds |
| `any-coin` | Count grants. | 4 | random seeds |
| `early-grant` | Grant when the Claim is proposed. | 4 | `lost-claim` |
| `own-range` | Take every input outside the range for claimed. | 6 | random seeds |

The check with Offers also catches `timer`, `no-tickets`, `trust-busy`, `no-floor`, `recreate` and `ignore-grants`.

We expected random seeds to catch all nine, and 200 of them caught seven. Even with every message lost, copied or delayed by itself, 200 seeds
missed `trust-refusal`. The refusal makes the coin contested, so a late copy of that Claim is refused for 10 to 20 s, by a rule that exists only
for fairness. The attack waits for 21 s.

Offers multiply the check's states by two to five, and late grants alone by about a tenth at most. Seven of its nine older cases passed with them, the largest with 2.4 million states. We stopped the two
with two claims each at 9 GB. The tests therefore run those nine without Offers, and six smaller cases with Offers, of 238,000 states in all.

## What it costs

- Two more small messages for a payment with one claim: a grant of 90 bytes, and `CommitOffer`.
- A first attempt that is granted one input and refused another must now abort before it releases. While its home has no majority, it cannot.
- A storm's losers send their payments to their homes for nothing. They log nothing: `storm` put 3 requests in the log, against 2 without Offers.

## On separate machines

On 63 two-core machines at 500,000 a second, taking Offers out of the whole raised the median from 63 to 65 ms, and the 90th percentile from 96 to 103 ms ([group A](fewer-turns.md#how-we-measured)). That is
most of one hop, for the half of all payments that have a claim. Offers cost the lanes about 3% of a core. In a later run, 95.5% of 24.5 million Offers were committed by their grants, and 0.02% were missing at the home.

## In detail: the rules for offers

In [the plain claim protocol](../../docs/architecture.md#the-claim-protocol), a payment with a claim makes four hops between nodes. A first attempt makes three, because the validator **offers** its
Commit to the home at the same time as it sends the Claims. Nothing new is logged.

```mermaid
sequenceDiagram
    participant V as Validator
    participant S as Shard of another input
    participant H as Home
    V->>H: Offer(payment, ticket)
    V->>S: Claim(coin, payment, ticket)
    Note over S: logs the claim
    S->>H: Grant(payment, ticket, coin, watermark)
    S-->>V: granted
    Note over H: has every grant, and logs the Commit
    V-)H: CommitOffer(payment's ID, ticket), in case a grant was lost
    H-->>V: accepted
```

1. **A grant is sent only when its Claim has been applied.** The home needs one for each input that the Offer names as claimed, under the
   Offer's own ticket. It never goes by a count, or by its own range. The Commit is then screened and applied like any other.
2. **Until then the Offer reserves nothing.** It lies in the leader's memory ([`offers.rs`](../../crates/core/ledger/src/offers.rs)) for at most
   a second, and so does a grant that overtakes it. When 12 MiB are in use, the entries of the clients that use the most are dropped.
3. **A loss costs hops, and no timeout.** When the validator has all the grants itself, it sends a short `CommitOffer`. That stands in for a
   lost grant. If the home lacks the Offer, it says so, and only then is the payment sent a second time.
4. **An offered Commit may land at any time,** as rule 4 of the claim protocol assumes. A validator that is refused one input aborts before it releases
   the others, unless the refusal names another spender. If it has heard no grant it has nothing to release, so a storm's losers need no Abort.
5. **A late grant is resolved, and never released.** That grant may have committed the payment. The home's `accepted` can overtake a grant with
   no fault at all, and then settles every input that was asked for.

Three kinds of attempt make no Offer: a later ticket, one with more than 32 claims (16 before format 28), and a link of a chain whose parent is still claiming at the same
validator. A chain's Commits are sent in order, so that its one shard judges each of them once. `tollgate_shard_offers_total` counts how Offers
became Commits. [The exhaustive check](../../crates/testing/sim/tests/claims/model/mod.rs) runs these rules through every interleaving of a few payments.
