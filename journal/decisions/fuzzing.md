# Fuzzing

Subject: Testing

- **Decision:** Four libFuzzer targets, one for each way by which bytes reach a node. Their logic is an ordinary library.
- **Status:** In use. `scripts/fuzz` runs all four for ten minutes.
- **Key figure:** Two bugs, both in storage. None in 62 million inputs to the other three targets.
- **What lost:** A separate fuzz workspace, and whole files as the input for storage.

## The problem

Our tests of bad input drew it at random, or from lists that we had thought of. Neither finds its way into a nested format, and
the storage test [accepted a wrong outcome](damaged-logs.md).

## The targets

| target | input | what must hold, beside no panic and no hang |
| --- | --- | --- |
| `payment` | A submission | What decodes has one encoding, makes no money, names no coin twice and survives packing. Both verifiers agree. |
| `api` | A route and its body or path, sent to the real server over HTTP/2 | No 5xx. Each reply is JSON, with a code if it is an error, or else has a gRPC status. |
| `peer_frames` | Bytes from a link | Frames and messages survive being written again. |
| `stored_files` | A few edits to a real data directory | Storage gives back exactly what was written, or reports damage and remembers it. |

Whole files as input would fail their first checksum and reach nothing else, so `stored_files` takes edits. A separate workspace,
which is `cargo fuzz`'s habit, would have its own lock file and would rot unseen. As a member of ours, the targets are linted and run on their
seeds with every other test, on stable. Only the entry points need nightly and libFuzzer.

They leave out TLS, the parsing of HTTP itself, and the admin routes. Peers' messages are decoded but not acted on, since nodes are
assumed not to lie. No edit repairs a checksum, so what lies behind the checksums is not fuzzed.

## The runs

Each had one thread on a busy 32-core machine, with overflow checks and debug assertions, and no sanitizer. Edges are libFuzzer's
`cov`, and include those of libraries. Coverage was still creeping up at the end, so longer runs are worth making.

| target | time | executions | edges | result |
| --- | --- | --- | --- | --- |
| `payment` | 10 min | 8,494,599 | 2,222 | nothing found |
| `api` | 10 min | 1,120,071 | 13,525 | nothing found |
| `peer_frames` | 10 min | 22,051,875 | 2,867 | nothing found |
| `stored_files` | about 6 min | 46,075 | 4,683 | bug 1 |
| `stored_files`, with up to four edits from the start | about 30 s | 8,827 | 4,529 | bug 1 again |
| `stored_files`, after that fix | about 3.5 min | 62,563 | 4,771 | bug 2 |
| `stored_files`, after both fixes | 10 min | 197,540 | 4,698 | nothing found |

The first three ran on the code just before storage format 4 landed, with inputs of up to 4 KiB.

`scripts/fuzz 600` ran again on d347684, from fresh seeds, after the changes to streams, frames and the log (storage format 11). It found nothing.

| target | executions | edges |
| --- | --- | --- |
| `payment` | 9,162,320 | 2,273 |
| `api` | 1,120,591 | 14,347 |
| `peer_frames` | 20,908,695 | 3,756 |
| `stored_files`, blind | 174,764 | 3,599 |
| `stored_files`, mended | 172,026 | 4,851 |

The fall in the edges of `stored_files` showed that **this target had been blind since the spool was added** (eee79b2). It copied only files, so its copy lacked the empty folder `spool`, and
storage called every copy damaged, even one with no edit. That is an allowed outcome, so nothing failed, and nothing was ever read back. The target now copies folders too, and fails if a copy with
no edit counts as damaged. Ten more minutes, from the blind run's corpus, found nothing either. The panics of `raft-engine` in its log are ones that storage catches and reports as damage.

## What they found

Both bugs were in our new defence against [damaged logs](damaged-logs.md). Both need damage to two files at once, and our tests
damaged one at a time. Each now has a test in `crates/server/storage/tests/log_end.rs`.

1. The record of syncs has two slots. If the newer was damaged we believed the older, so the loss of the last write was not
   recognised as damage. An unreadable slot now counts as the next number (3852de7).
2. A directory without its format file passed for new, and got a fresh record of syncs. A directory is now new only if it has no log, or
   bears the mark of an unfinished first start.

Our wrong guess: we left libFuzzer to lengthen inputs by itself. At a hundred runs a second it tried only single edits for minutes.
With the length set, it found bug 1 in half a minute, from the corpus of the first run.
