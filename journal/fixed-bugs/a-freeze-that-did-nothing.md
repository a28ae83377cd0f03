# `freeze` and a rotation reported success and did nothing

Subject: Assets, issuers and imports

- **Found by:** an independent tester (a model), on real processes.
- **Outcome:** Fixed.
- **Test:** `nothing_is_decided_or_confirmed_by_an_old_view`, `an_order_is_no_repeat_once_one_that_undoes_it_has_begun`, `a_rotation_is_no_repeat_once_it_has_been_replaced`.
- **Cost:** Each such request writes one more entry to the directory's log, and fails while the directory is down. [The decision](../decisions/commands-go-by-the-directory.md) has the times.

## How it showed

The first endpoint was cut off from its peers. An owner had been frozen, and a thaw was under way. `freeze` printed "froze 1 owner", and the owner then paid.
In the same way `proposal rotate` drafted a rotation that had long been replaced, `submit` said that it had finished, and the stolen key minted on.

## The cause

There were two mistakes. The routes that give the next serial and the issuers answered from the node's view, however old, so the command signed an old order again.
And the directory took that for a harmless repeat, although a later order or rotation had undone it.

## The fix

- A node [catches up with the directory](../decisions/commands-go-by-the-directory.md) before any operator's request that its view decides or answers.
- An order is no repeat once one that undoes it has begun, and a rotation once its asset has a later one. A later order that names other owners, or does the same, leaves it a repeat. Otherwise two operators who freeze during a store's outage would fail each other.

## The same mistake elsewhere

These were found by reading, and go by the directory now.

| command | what an old view did |
| --- | --- |
| `thaw` | It returned, and a seizure could follow. |
| `issuers`, `freezes`, `credential list` | They printed an old list. |
| `authority` | It could pass over a member that had joined. |
| `node drain`, `undrain`, `remove` | A name could mean a disk that had been replaced. |
| `upgrade` | It asked only the members that the node knew. `--hold` could report a hold that was being released. |
| `configure` | It sent nothing if the status already had the values, and a deposed leader still gives a status. |

`status`, and so the progress of a drain, still comes from the leader without a round of its log. A deposed leader can give it until it steps down.

## A changed test

`steps_that_come_again_change_nothing` began rotation 1 again after rotation 2, and demanded success. That was the bug. It now repeats the other steps, and the new test demands the refusal.
