# Ledger time goes by the clocks of a shard's voters and witnesses

Subject: Time and expiry

- **Decision:** A witness's reply carries its clock. Ledger time stays within 10 s of the median of all six, and two clocks that agree with it keep it from following a jump. The directory has no part in it.
- **Status:** In use.
- **Key figure:** Three nodes now get right two cases that we had called impossible, and three figures have left the directory's updates.
- **What lost:** Three statistics from the directory, and the plain median of six.

## The problem

Three clocks cannot tell [one that stood still](../fixed-bugs/one-clock-of-three.md) from two that jumped, and [two cannot tell anything](../fixed-bugs/two-clocks-after-outage.md). The directory therefore sent a median, a majority's time and a second slowest clock,
each with conditions of its own. None of them helped three nodes, or any cluster while the directory was down.

## Options

| option | verdict |
| --- | --- |
| The plain median of six | Not built. Two zones with a wrong time server are four clocks of six, and today's rule withstands that. Running ahead cannot be undone, while lagging refuses nothing. |
| The median, and a veto by any two clocks that agree with ledger time | Chosen. A sound zone has two, and one broken clock has one. |
| Ten minutes of doubt after the leader's own clock jumps | Added. It is the only evidence when [all clocks jump](../open-bugs/all-clocks-ahead.md). Followers keep it too, so it outlasts an election. |

One case is worse than before. If five clocks are ahead at a restart and one voter's is right, that one used to hold the shard back. It now looks like a clock that stood still.

## Changed tests

In the simulator a witness's clock is as wrong as that of the server with its number, so storms and wrong zones include the witnesses.

The scenario `clock-jump` shifts only the nodes' clocks. It allowed ledger time to gain 85 s, and now allows 13. Its short-lived payment has 14 s and not 30, so that it still expires early.

## In detail: moving ledger time

Ledger time cannot go back, so a wrong step forward would expire new payments until true time had caught up.

1. **It follows the median.** Every message from a replica or a witness carries its sender's wall clock. The leader takes the latest time that a
   majority of the voters' clocks have reached, and half of the voters' and witnesses' together, so a minority of wrong clocks cannot take it ahead. It goes at most 10 s past the median of the voters and witnesses together.
2. **It runs at most ten times as fast as real time,** by the leader's monotonic clock. If every clock jumps a year ahead, a shard gains
   nine seconds a second, and an alarm rises. Only a new ledger's first time is taken without this limit.
3. **Between clocks that disagree, it runs on** by the leader's monotonic clock. With a voter silent, a clock that falls behind does not stop it. Nor do two, if the witnesses side with the third. If most clocks
   jump over a minute ahead, it does not follow while two stay within 30 s of it, even if those then fall silent for up to an hour. Nor does it follow for ten minutes after
   the leader has seen its own clock jump. After an outage no two clocks agree with it, and it catches up. If the gap is over ten minutes, a leader first waits until a tenth of it has passed since its own start, or ten minutes at most.
4. **A ledger time that lags refuses nothing.** After a week switched off, a cluster serves at once and catches up in 19 hours.
   Meanwhile payments expire late and have early timestamps.
5. **It costs almost nothing.** An entry that is made anyway begins with the time. An idle shard logs one small entry every 5 s,
   or at once if that turns a status of "not found" into `expired`.
