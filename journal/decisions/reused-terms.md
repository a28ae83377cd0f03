# A map that remembers a term from before a restore

Subject: Replication, splits and moves

- **Decision:** A validator believes a serving leader over its own map when both are of one term. A leader that a probe
  moves to a later term campaigns at once.
- **Status:** It stands.
- **Key figure:** The attack `reused-term` failed in 100 seeds of 100 before, in 67 with the first fix alone, and in none of 1,000 with both.
- **What lost:** Deposing the leader whenever a probe names another for its term. We did not build it: it costs an election and a longer probe.

## What we saw

On 63 machines at 500,000 payments a second, seven validators each refused about 460 requests a second with `deadline`, for nearly a minute.
That is about all that they had for one shard. Another shard had no leader for a second at the start of the load.

## Wrong guesses

We took the two for one event, since that second shard's term happened to span the same minute: a failed transfer, after which something at the
re-elected leader stayed stuck. We suspected quorum reads, detours, Offers and relays. But its term had jumped from 3 to 9, which no transfer does.

## The cause

The cluster had been wiped and started again with the same ledger ID, each machine on its own, within 0.6 s. The seven were among the nine that
started first, while the previous cluster still ran around them. The logs do not show maps, but everything fits their having taken its routes.
To the system this looks like a restore from backups: each shard goes through its terms again, with other leaders.

- **A later term in a map.** Probes carry the map's term, and a leader of an earlier one steps down into it, so that the map can move on. That
  worked, from 3 to 8, the previous cluster's last. But nobody campaigned until an election timeout had passed.
- **The same term.** The stuck shard had been in term 3 in the previous cluster, and the new one elected another node in term 3. A map takes
  only later terms, and a probe deposes only earlier ones. So requests went to a follower, which answered `Elsewhere`, while the leader's answers to
  probes kept the shard from counting as down. It ended with the next change of leader.

The first case led to the second. The leader stepped down from term 2 into term 3, and a follower that knew nothing of that timed out first and won term 3.

## What is left

Only the leader's own answer corrects a map, since a follower's may itself come from a map. So a validator that has such a route and also cannot reach
the leader takes no detour until the next election. The directory's view keeps the wrong name until then too, and validators correct it for themselves.

## In detail: what a replica does when logs disagree

| a replica meets | it |
| --- | --- |
| An append or a snapshot with another hash at one of its uncommitted entries | Drops its log from there on. |
| Such an append, while its log ends in that leader's term | Keeps the entry and forces an election. The leader may have committed it, and been reverted since. |
| An acknowledgement of an entry that it lacks | Does not count it. If the entry is of its own term, it steps down. |
| A heartbeat whose committed entry it lacks | Forces an election, since it has forgotten its own acknowledgement. |
| For 1.5 s, only messages that its leader's clock dates before an earlier one | Forces an election. That leader has been reverted, or is the term's second. |
| A committed position in a vote | Ignores it. |
| A committed position in a membership or in a partner's answer | Commits it only if a later reading of the witnesses shows that its log has all that is committed. It then takes their highest term. |
| A committed entry that contradicts one of its own | Stops, keeps its data and raises an alarm. This takes faults beyond the guarantees. |
