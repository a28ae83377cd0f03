# An independent check of team leaders and the new payment path

Subject: Testing

- **Decision:** A model that wrote none of the code ran [the outside checker](independent-checks.md) on nine two-core nodes, read the changes that touch safety, and judged the tests that had changed.
- **Status:** No answer was wrong and nothing was lost. Four runs refused for too long on a crowded machine, for a cause that is not proven.
- **Key figure:** 22 runs, with 15.9 million requests and 1.8 million accepted payments. 18 kept every promise.

## The runs

The schedules kept their faults, loads, seeds and limits, and got three more nodes. Each was judged against P1 to P14, and the upgrades against P15 too.
Other programs took 79 to 96% of the machine's 32 cores.

| schedule | 0d39af9c | c4d8812d |
| --- | --- | --- |
| `crashes`, `partitions`, `empty-disk`, `unseen-twin`, `w-twin` | kept | not run |
| `old-two`, `old-majority`, which may refuse | kept | not run |
| `power` | kept | kept |
| `old-disk` | **P3b, P10:** a claim of 24 s, and 773 late refusals | kept |
| `w-forget` | **P7, P10:** 40 refused read-backs, and 149 late refusals | kept |
| `splits` | **P7:** 31 refused read-backs | kept |
| `archive-outage` | **P7:** 34 refused read-backs | kept |
| new: leaders lose power, pause and are cut off amid splits, with forced relays | kept | not run |
| new: large uploads amid outages, copies of the stores, old disks and a power cut | kept | kept, with uploads 8 s apart |
| new: the rolling upgrade from deabbc1e, with one zone going back, and the raise | kept | kept |
| control: disks that lie | not run | failed, as it must |

The four failures ran together, with a load average of up to 280, and in `old-disk` the checker's own sending was 3.8 s late.
The read-backs that we looked at were told `no_majority` after about 2 s. A node waits 500 ms for each replica there, and that code has not changed.
The long claim may be [the known bug of starved leaders](../open-bugs/aborts-swamp-a-starved-leader.md). We traced neither, and ran no older build beside them.
Nothing between the two builds was meant to fix them, so the second column does not clear the first.

The scenario `team-leaders` on c4d8812d, with seed 77 at 25,000 payments a second, had no violation in 564,185 payments. It missed one aim: 1,122 ms against 1,000.
On 662e6445, `--teams` passed the seeds 910000 to 910299, and `slow-leader` its first 100.

We read the parts of 6bda8dfc, b21cb4f4, e3b943fd, 4dfdb6ee, 07a33c0d, b401993b and c1117880 that bear most on safety, and found no hole.

**Not shown:** The checker sends 700 to 1,200 payments a second, so its faults did not meet busy teams or credit's limits. We did not confirm that a deputy made an upload in its runs.
It does not check assets, transfers, or P16 to P22.

## The tests that changed since 443050a5

| test | verdict |
| --- | --- |
| The attack `slow-leader` | **Weaker,** and since put back. Half of its seeds are allowed four or five more round trips to the witnesses. The rest keep the limit, but their marks now take no time. The old limit did leave out real steps. |
| Three tests of backpressure for floods | **Gone with their mechanism.** No new test of credit demands a flood's minimum share. |
| `scale-out`, `busiest_over_mean` | **Weaker,** and only an aim. It compares teams, by the cluster's own figure. |
| The mesh's choice of routes, frugal rounds, the timetable, steering, and a line's cutoff | They state new rules, as exactly as the old. The cutoff moved from a half of the room to nearly all that a modest client leaves. |
| The directory's model, and `growing` | As strict. They keep splitting at 4 million coins, so they no longer use the default. |
| An Offer's expiry | As strict. The call now takes the present time, and subtracts the same second. |
| An entry that followers could not decode | It demands the same panic, but of the queue and not of a whole leader. |
| The witnessed search | Its measure of progress also counts a mark's position, as open marks need. |
| The audits' sums, the fuzzers, the index's store and hooks, DuckDB, `rolling-upgrade`, the harness's newest mark | As strict or stricter. |
| The index's `access`, for transfers | As strict. A transfer's own refusal stands for the 403, and its code must still match. dbbdd4e6 changed the product, and not this test. |
| The index's `access`, for webhooks (0b7f325a) | Right, since a webhook may come twice. A revoked token must still hear of no later payment. A repeat of the earlier one just after the revocation would now go unseen. |
