# Fuzzing

- **Decision:** Four libFuzzer targets, one for each way by which bytes reach a node. Their logic is an ordinary library.
- **Status:** In use. `scripts/fuzz` runs all four for ten minutes.
- **Key figure:** See the runs below.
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
