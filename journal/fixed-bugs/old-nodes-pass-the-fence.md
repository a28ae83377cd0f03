# Nodes of 657d967a acked payments after "The upgrade is finished", and those coins were spent again

Subject: Upgrades

- **Outcome:** Fixed.
- **Test:** `an_upgrade_waits_for_silent_nodes_until_they_have_left` and `an_upgrade_is_refused_and_can_be_cancelled_if_the_logs_have_payments_beyond_its_proof`.
- **Cost:** The command now finishes only once most voters of each shard have started with this build, unless their folders lie beside `admin`. Each reads its old log once. This build keeps a small reader of that log.

## How it showed

An independent tester of the operator's tools (a model) took both stores from the old nodes after the proof, and dropped the command's packets to them for a few seconds. The command finished. After an election the old nodes acked 21 payments, which the upgraded nodes set aside.

## The cause

That release passes the fence while it reaches no store. So the command watched the nodes until they stopped, but took a timeout for a stop.

## The fix

Counting only a refused connection would not do. A node can ack and then stop between two looks, or while the command is not running, and can be started again afterwards. Only its disk knows.

The proof now records the highest index that each shard has marked in the archive. A node that starts with this build changes the version of its file `format`, so that the old release refuses the data. It then reads its old log, and notes in every store whether a later entry may be a payment.
An acked payment is in the logs of most voters of its shard, so the command begins the new epoch only once most voters of each have noted none. If one notes a payment before that, the proof is withdrawn, the nodes undo their change, and the old release can go on with everything.

The reader goes by the sizes of entries. An entry of an election or of the time is too small for an owner and a signature, and an entry that a checkpoint has dropped counts as a payment. A large entry of another kind costs a repeat of the upgrade. Decoding entries would need that release's mask and encoding too.

A second fence in the old cluster's own state would have been simpler, but that release refuses `max_lifetime_s = 0`.

The rule was argued, and not modelled. A second reader (a model) found three holes, which are closed but have no tests: a backup from before the proof could report for its node, an unmounted store looked like a withdrawn proof, and a move past the fence changed the voters.
The tester of the fix (a model) then spent 20 coins twice, with copies of the nodes' folders that were made beside `admin` after the proof. The command now reports only for data that lies where its node ran, and refuses whenever it sees an ack.
It still trusts that a disk which reaches the proof is its node's newest.

## The script again

As it stood, it passed four times without setting its scene: the command no longer ends early, and after the 40 s that the script then waits, the old nodes acked nothing. With a shorter wait they acked 23 and 9 payments. Both times the upgrade refused, and after `--cancel` the old release had every one.
