# Stores that were full or read-only were not read after a restart

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `full_stores_are_read_for_a_start_and_for_old_statuses`.
- **Cost:** A node that cannot write to a store lists its probes once a second.

## How it showed

Two independent testers, of storage and of the promises (both models), filled the stores' volume and restarted a node. It refused every old status. After a restart of everything, no payment was accepted, while the alarm said "Shards go on".

## The cause

A store was read only once it was confirmed, and a node confirmed it by writing a probe.

## The fix

The [check after the witnesses have restarted](../decisions/stream-as-second-line.md) needs no confirmation: it knows a store by its identity.

An old status does need one, since a fork may deny a payment. So a node that cannot write shows the panel the newest probe that it finds. Whoever writes to a fork leaves probes there, so the panel does not see that one.
Such a store is only read, and the node vouches for it to nobody.
