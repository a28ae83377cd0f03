# `node remove` destroyed shards whose disks were intact

Subject: Replication, splits and moves

- **Outcome:** Fixed.
- **Test:** The directory's `giving_up` tests, and the cluster's `a_node_that_a_shard_needs_is_removed_only_with_the_shards_that_the_refusal_names` and
  `a_name_means_the_node_that_runs_and_its_abandoned_id_can_be_removed`.
- **Cost:** A removal waits about a second for new reports, and 5 s before it is refused. Its route answers 200 with a body instead of 204. Reports and
  the command have changed (wire version 19).

## How it showed

In three ways. Removing a node that was only rebooting, after its partner had been removed, lost 43 of 100 acked coins. Removing the empty
ID of a machine that had started without its disk barred that disk for good. And once the disk was back, an alarm advised removing the abandoned ID,
which revoked the certificate of the live node. `drain NAME` and `vouch NAME` went to the abandoned ID too.

## The cause

The check counted partners that were removed, had yet to rejoin, or had last reported before they stopped. A name meant its newest ID, and
removing that ID revoked the name.

## The fix

One rule, in `giving_up.rs`, now judges every way of giving up a disk: each of its groups needs a leader and a majority of current replicas without it,
by reports made after the request. `--accept-loss` overrides it only for the shards that it lists, which the refusal names.

A certificate is revoked only when every ID of its name is removed. Removing a name removes them all, under the rule. In other commands a name means the ID
that answers. An abandoned ID is retired by itself, and an alarm advises a removal only if the rule allows it.

## Changed tests

`a_dead_machine_that_has_had_two_node_ids_is_no_outage` needs both IDs active, and the abandoned one is now retired unless a shard needs it. So it
keeps a partner catching up for those seconds. Its assertions are the same.

## Review

An independent reviewer read the rule against two removals at once and in turn, late reports, a change of the directory's leader, splits, joint memberships,
five replicas, namesakes and an out-of-date `--accept-loss`. None of those got past it. But it [counted partners that stored nothing](removal-counts-stuck-partner.md), which is now fixed.

`a_dead_machine_that_has_had_two_node_ids_is_no_outage` is as strict as before: it reaches the same state, waits the same 70 s, and asserts the same.
