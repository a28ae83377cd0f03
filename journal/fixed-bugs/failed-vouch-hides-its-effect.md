# A vouch that failed did not say what it had vouched for

Subject: Recovery before witnesses

- **Outcome:** Fixed.
- **Test:** `a_vouch_that_fails_says_what_it_has_vouched_for` and `a_vouch_for_all_says_that_a_node_which_it_leaves_out_may_have_taken_it`, in the cluster tests.
- **Cost:** None.

## How it showed

The [audit of the documents](../decisions/documents-audit.md) found it by reading. `vouch --here` failed with `disk_in_doubt`, and said only that the node takes no vouch for some replicas. An operator would conclude that nothing had happened,
but the vouch was in force for all the others.

## The cause

The node takes the vouch and then reports the replicas that it does not cover. That is deliberate, since one damaged replica must not keep the rest waiting, but the message left it out.
The command also stops at its first error, and did not name the nodes and shards that it had already vouched for.

## The fix

The node's refusal says that the vouch is in force for its other replicas, and for how long. The command's error names what it has vouched for, and where it stopped. A vouch by a node's name goes to each lane
separately, so its refusal says that other replicas may have taken it. That last message has no test.

## Review

An independent reviewer confirmed that `vouch --all` hid the same effect when it succeeded. It left out a node with a replica in doubt without a word, although that node's lanes may have taken the vouch.
The command now says how many running nodes it leaves out, and that they may have taken it. The second test failed before that. The API still lists only the nodes that took the vouch in full.
