# Payments that waited for their parents took a node past its memory limit

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `a_shard_parks_less_on_a_small_node`. `a_flood_of_orphans_pushes_out_only_its_own` shows what a shard does at that bound.
- **Cost:** On a node with under 12 GiB, a shard parks fewer writes: about 5,000 with 512 MiB. The client that has parked the most is told `overloaded` for the rest.

## How it showed

An independent tester of the core (a model) had one token send payments of 8 inputs whose parents had not arrived. A node reached 579 MiB of a limit of 512, and 95% of another token's purchases were told `ledger_full`.

## The cause

Each shard could park 48 MiB of writes, however small its node. A parked Claim also keeps its validator's call and copies alive, and admission counts none of that for a payment's first eight inputs.

## The fix

A shard parks at most a 256th of its node's memory, as the node finds it at its start. Evicting a write ends its attempt, which frees the validator's memory too.

The tester's script took a node to 609 MiB without the fix. With it the most was 229, or 280 if all went to one node, and all of the other token's purchases were accepted. The bound is for each shard, and we have not tried a small node that leads dozens.
