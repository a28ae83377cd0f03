# After the witnesses restarted, a node's shards waited for each other's reads

Subject: Witnesses

- **Outcome:** Fixed before any release had it.
- **Test:** `shards_that_read_one_directory_together_do_not_wait_for_each_others_calls`
- **Cost:** A shard holds the names of the segments that it must read.

## How it showed

A developer (a model) saw it while repeating [another bug's script](cut-off-during-a-move.md). Shards refused requests, and called a local directory slow.

## The cause

A directory takes 48 calls at once. Each shard searched 16 streams at a time, and paused that search while it read two segments. The paused searches kept their calls, so the reads waited until their time limit of 30 s.

## The fix

The search ends before the reads begin.
