# An operator's request goes by the directory

Subject: Operations

- **Decision:** before a node decides or answers an operator's request by its view, it sends a barrier through the directory's log, and waits for the view that the answer names.
- **Status:** It stands.
- **Key figure:** `freeze` took 3.0 s before and after.
- **What lost:** a lease, the status, a new command, and refusing repeats alone.

## The problem

A node that is cut off keeps its last view, and [commands reported changes that they had not made](../fixed-bugs/a-freeze-that-did-nothing.md).

## The options

| option | why not |
| --- | --- |
| Demand the node's lease. | A shard gives that, and it says nothing of serials or members. A cluster without tokens has none. |
| Ask for the status. | The leader answers without its log, so a deposed one answers too. |
| Only refuse an order or rotation that has been undone. | We do that too. But lists would still be old, and `authority` would still miss a member. |
| A new command that answers with the view's version. | It needs a new format, and something else for the day before that is raised. |

The barrier is `EndRevoke` of a hash that no token has. Every release since format 26 logs that and changes nothing. The leader now answers it with `Revoked`, which has a version, and older nodes ignore that answer.
A leader of 1.2.0 names no version. The barrier then shows only that the node is in touch, so its view may be some seconds old until that leader is upgraded.

## A wrong first version

It also sent the barrier before it gave the directory an order or a rotation, which the directory judges by itself. On crowded cores a rotation then began 4.5 s late, and `issuer-rotation` failed, since it looks for an unfinished one after 3 s.
Two earlier runs, of that scenario and of `freeze`, failed on those cores while witnesses answered too slowly. The directory had no leader for up to 21 s, and claims lasted up to 24.6 s.

## What it costs

We ran 1.2.0 and this change alternately, three times each, with three nodes on six cores that other tests shared. This change was built with the `quick` profile. Each figure is the median of a run.

| | 1.2.0 | now |
| --- | --- | --- |
| `issuers`, 15 times | 75, 42, 52 ms | 146, 61, 167 ms |
| `freeze` of two owners, 5 times | 3.01, 3.00, 3.01 s | 3.00, 3.00, 3.00 s |

These requests now fail while the directory is down. `status`, the roll call, `freezes ADDRESS` and the last resorts do not need it.
