# Scattered expiries

Subject: Time and expiry

- **Decision:** History has 128 groups, which spans of 64 s take in turn. A fast clock admits expiries one hour further at most. A step of the
  horizon is divided by eight bytes of ID.
- **Status:** In use since b47de3d. [history-store.md](history-store.md#in-detail-the-history-on-disk) describes it.
- **Key figure:** 70,000 payments with expiries from a whole week left a node with 510 to 770 files of history. Before, every node died of more than 16,384.
- **What lost:** Runs that span many groups, joining neighbouring groups, and a cache of open files. They were rejected by argument, and not built.

## The problem

Each 64 s of expiries was a group, with up to seven small runs and an open file for each. We had reasoned that the limit on lifetimes bounds the
groups, at about 60. A review showed two ways round that, and in both every node ran out of files, again at each start.

- **A week switched off.** Ledger time lags, so every expiry of the past week is still open. That is 9,450 groups, and no clock is wrong.
- **One fast clock and one node down.** The limit on expiries went by the later of the two clocks that were left, however late it was.

The first cannot be refused, since [a ledger time that lags must refuse nothing](ledger-time.md). So storage needed a bound of its own.

## Bounding the files

Every Commit looks its ID up, so a look-up must not get dearer.

| option | verdict |
| --- | --- |
| Keep only some files open. | The files, their syncs and the manifest would still grow. |
| Put the sparse groups of a flush into shared runs. | A look-up must probe every run whose range holds its expiry. With lifetimes spread over an hour, we estimated seven times as many probes. |
| Join neighbouring groups once there are too many. | It needs state and a policy, and a client could steer the joining so that ordinary payments fall into one wide group. |
| **Take the group's number modulo 128.** | Chosen. While expiries span less than 2.3 hours, the files are the same as before. A look-up indexes an array where it searched a tree. |

A run can now hold expiries that lie years apart, so one late row could have kept 200,000 expired ones and their filter. Each run therefore
records the expiry that three quarters of its rows do not pass. Once the horizons are past that, the remaining rows are copied and the run goes.

What a client can still choose is how long its own rows live, and whether a flush writes two files or 128.

## The fast clock

With clocks at noon and at a year past noon, and the third voter silent, a leader cannot know which is wrong. Believing the earlier one would let a
slow clock refuse every payment. Believing the later one lets a fast clock make nodes keep rows for a year. The leader now believes the later one, up to an hour
past the earlier clock or the ledger time. So with the default limit, a row lives at most twice as long as usual.

The price is a new, slower failure. With a clock that is two hours slow and a replica that has been away for two hours, payments are told
`expiry_too_far`. Both faults have raised alarms by then. We considered carrying the last agreed time forward on the leader's monotonic clock, which is exact
in both cases, but a new leader would not have it.

## A part to seal

A part was cut only between four-byte prefixes. Two of those bytes are the slot, which a payment takes from its input, and the other two cost 65,536
hashes. So a client could fill one prefix without limit, and beyond 2^24 IDs the archive refuses the part, for ever. Cutting by time as well
would not do, since the same client chooses the expiry. Sealed files now cover ranges of eight bytes, which cost 2^48 hashes a payment to share. Whole IDs
would need no such argument, but would give each file a name of 137 characters.

## A wrong guess

We believed that a cluster which discards its records never seals, so that its history grows for ever. The test that we wrote for that passed without a fix:
such a cluster encodes its sealed files, drops them and raises its horizons.

## How it is tested

`crates/tollgate/tests/cluster/scattered_expiries.rs` plays both stories on real nodes, with a limit of 16,384 open files. `crates/server/storage/tests/history.rs`
has a year of expiries, the late row and the shared prefix.
