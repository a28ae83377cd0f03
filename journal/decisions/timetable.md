# One timetable for a large, busy grid

Subject: Packets and links

- **Decision:** From 50 nodes on, busy nodes keep a common beat of 7 ms: rows, then columns, then entries. A full grid is preferred to one with a short row. `scripts/build-tuned` makes a profile-guided build.
- **Status:** In use. **The aim of a fifth less CPU is missed.** The timetable saves none, and the tuned build saves 7%.
- **Key figure:** On 63 small machines at 500,000 a second, a typical second's p50 fell by 4 ms, its p90 by 7, and its p99 by 6 ± 2.
- **What lost:** One sync for each beat, telling clients when to send, fewer turns, larger batches of signatures, huge pages for code, and direct writes to the log.

## The problem

[63 two-core machines](sixty-three-machines.md) had a p99 of 112 ms. We set out to cut CPU. This is one profile of a whole machine without IFMA, at 6,300 payments a second.

| | idle | lane | tunnel | signatures | log | API |
| --- | --- | --- | --- | --- | --- | --- |
| share of two cores | 28% | 26% | 18% | 12% | 7% | 5% |

None of our own functions had 0.5%. A sync took about 160 µs of CPU, whether it had 24 kB or 72. So the costs go with the number of packets, syncs and turns, and fewer of those mean longer waits.
We looked instead for waits that buy nothing. A request waits for its sender's round, its relay's and its leader's, which fall at random. A wide payment waits for the unluckiest of a dozen such requests.

## The design

[The timetable](../../crates/server/mesh/src/timetable.rs) has the rules. Nodes need no good wall clocks, since each packet states a common clock and a node that is behind jumps to it. No rule of safety reads that clock.
Rounds that merely [begin together](fewer-turns.md) had lost, because a relayed message then always misses its relay's round.

A throwaway model, with random delays near those of these machines, predicted 3 to 9 ms off the p99 at equal length of round. It predicted nothing for stops that wait for late packets, so we built none.

The question for a cluster was whether that gain is real, and whether work that comes in bursts costs less. One machine cannot say: 54 processes that burst together on 20 cores had a p99 that was 16 to 23 ms *worse*.

## What each change gained

cd7351eb has every design behind a switch, which all machines [redrew every 1.5 s](crowded-lanes.md#how-we-measured). Both runs are `retail` at 500,000 a second, on the same 63 machines with IFMA, with `--release` and no archive.
Cells give the change in ms, or in hundredths of a core on the median node. ± is one standard error. Such figures are of typical seconds, and say nothing of rare stalls.

| first run, 181 slots | p50 ±0.4 | p90 ±0.7 | p99 ±1.5 | idle |
| --- | --- | --- | --- | --- |
| **A timetable,** averaged over all its forms below | +0.4 | −2.5 | −3.2 | +6.5 |
| A beat of 10 ms, not 8 | +3.9 | +3.9 | +1.4 | +9.4 |
| One of 9 ms with two stops, entries going with the row | +4.8 | +3.7 | +1.0 | +11.3 |
| The log waits for the next stop, so that a beat's entries share a sync | +1.4 | +1.8 | +2.5 | +2.1 |
| It waits only until it has three entries | +0.9 | +1.3 | +2.2 | +2.1 |
| Answers tell clients when to send, once in a beat | +0.8 | +0.6 | +0.5 | +2.9 |
| No turns for other input between stops | +0.6 | +0.6 | +0.5 | +0.8 |
| Signatures gather for 3.5 ms, not 1.5 | +0.6 | +0.7 | +0.9 | +0.4 |
| The second relay must be quicker by 5 ms more | −0.5 | −0.4 | +0.2 | +1.4 |
| **Responses leave at the last stop** | −0.5 | −1.1 | +0.5 | −0.2 |
| **Replication gets a turn up to 0.2 ms before a stop, not 1 ms** | −1.3 | −2.1 | −1.1 | −1.4 |

Without the timetable, that last change gained more: 3.4, 5.6 and 8 ± 3 ms. Its nodes synced a seventh more often, so it probably just shortened their rounds. The best forms with and without a timetable
then had the same p99, to within the noise. So the second run gave that change to both, and compares shorter beats with those better free rounds.

| second run, 134 slots | p50 ±0.4 | p90 ±0.9 | p99 ±2.3 | idle |
| --- | --- | --- | --- | --- |
| A beat of 8 ms | −2.8 | −5.2 | −4.1 | +3.1 |
| **7 ms** | −4.1 | −6.7 | −6.4 | −1.6 |
| 6 ms | −4.1 | −5.7 | −2.7 | −8.1 |
| **Replication gets a turn however near the stop is** | −0.7 | −1.5 | −3.2 | +0.2 |
| **Responses leave at the last stop** | −0.9 | −1.2 | −0.8 | +0.5 |
| Signatures gather for 0.5 ms | −0.5 | −0.6 | +0.4 | −0.7 |

We chose the best of three beats, so its figure is a little flattering. Without the regression, the slots of 7 ms together had 47, 74 and 108 ms, and those with free rounds 51, 80 and 112.
The lanes' priority, which half of the slots had, took 6 ms off the p99 in the first run and 14 in the second. No run had a longer round trip than these machines' 2 ms, and a network that is much slower would miss the stops.

**A small grid must not use it.** Its rounds are far shorter than a beat. With nine nodes of two cores each, a beat of 9 ms saved a sixth of the CPU and added 10 ms to a p99 of 40.
Nor do other nodes get the late turn for replication: at 5,000 a second it cost 11% more CPU, for 1.3 ± 1.2 ms.

With a low budget of packets, twelve local nodes kept a timetable while we paused a node and then a zone. The slowest payments took 0.84 and 0.86 s, against 0.51 and 0.89 without it, once each.
The scenario `relays` had no violation at 50,000 a second with such a budget.

## The shape of the grid, and why routing cost more

54 nodes were eight wide, with a short last row. Six by nine needs the same 13 links, and every pair then has its first corner, as the timetable wants. If zones take turns, that corner is in the destination's zone,
so a lost zone takes no relay from two live nodes. **We did not measure this by itself.** All slots above had it.

A routed client writes to every column for each batch, and an unrouted one mostly to one node. So its cost goes with the number of links, which is now six and not eight. Sending about a quarter fewer batches saved
2 µs a payment above, so all of a client's batches cost about 8. That estimate is about the gap between the routed and the unrouted probe, but we did not repeat that pair.

## The compiler

A flat profile with cold caches suits profile-guided optimisation. Three clusters of six nodes ran side by side at 45,000 a second each, with `cores=2`, the grid, TLS and files in memory. All were built from the code of efbd08f3.

| servers' µs a payment | `--release` | `dist` | `dist`, profile-guided |
| --- | --- | --- | --- |
| with IFMA, twice | 85.8, 83.1 | 80.5, 77.7 | 74.5, 72.1 |
| with the fallback verifier | 95.4 | 89.7 | 84.5 |

It was trained on `retail` too, on other numbers of nodes and rates. Each of its two builds took over 20 minutes on a crowded machine, so it is a script and no default.

## What gained nothing

- **The program's code on huge pages.** Five nodes with that and four without had lanes of 0.27 to 0.31 and 0.27 to 0.32 of a core.
- **`O_DIRECT`, with or without `O_DSYNC`.** In a small program it saved 12 to 24 µs of a sync's 160.
- **Signatures.** Gathering for 3.5 ms in place of 1.5 saved 0.5 µs a payment. Without IFMA the profile is still the library's AVX2 multiplications and its square roots, [as before](vector-signatures.md).

## Wrong guesses

- **That one sync for each beat would be the large gain.** It removed a third of the syncs and freed 2% of a core, but each commit took 1.1 ms longer. 22f27d94 has it without switches.
- **That an idle percent of a core is always worth 1.5 ms.** On these quicker hosts, a beat that was 2 ms longer freed 9% of a core, and the p99 did not fall.
