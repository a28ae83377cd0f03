# A retry that was refused for a minute

Subject: The archive

- **Decision:** A client may have 2,048 queries of the archive waiting at a lane, for up to 1.5 s. Beyond 1,024, a growing share is refused at random.
- **Status:** In use since 915196f.
- **Key figure:** A retry got through 13% of the time, and one query was refused for a whole minute. Now 78% get through, and no ID was asked for more than 11 times.
- **What lost:** Random refusals alone, with the old limits.

`old-ledger` with seed 20664, held to eight cores, sometimes ended with a closing check that was still answered `archive_unavailable` after a minute. At 3d41e86 it did so in two of our three runs. We first
suspected a sealed file that the scenario's swap of directories had damaged. The record showed otherwise: no ID was stuck for good, and the archive answered 9,500 queries a second throughout.

The closing checks keep 10,000 queries open, and six lanes had room for 3,072. When a query is answered, the client sends its next one at once, and that takes the place which has just been freed. A retry comes 200 ms
later, and finds the lane full. Any client that reads many old payments would see the same.

| | first try succeeds | a retry succeeds | IDs asked for 140 times or more |
| --- | --- | --- | --- |
| 3d41e86: a sharp limit of 512 | 58% | 13% | 383 |
| d9bfad9: random refusals from 384 on | 46% and 48% | 19% and 19% | 1 and 1 |
| 915196f: from 1,024 on, and a wait of 1.5 s | 87% | 78% | 0 |

These are single runs on a busy machine. The second row passed twice, but its worst query came close to the minute, since answers arrive in bursts as large as the range in which refusals were random. So we widened
that range. A waiting query costs little memory, whereas a refused one costs the cluster a further request every 200 ms.

Side by side, on eight cores each, 3d41e86 then failed and 7c8fdda passed.

## Another failure, which is still open

The run in the table's third row failed for another reason. The machine's load was over 140, and the cluster accepted about 18,000 of the 20,000 payments that were offered each second. They expire after 6 s, and 19,185
were never accepted. The run also reported two rejections without a cause. In both, the generator had sent a child whose parent was never accepted, and the answer was `spent_or_missing`. That is
[the right answer](../../docs/architecture.md#the-horizon) once such a parent is below the horizon, but the generator and the checker allow it only after they have been told that the parent expired. [Both have since been corrected](../fixed-bugs/before-f27bd9e.md#from-3d41e86-on).
