# Splitting the node into parts

Subject: The code and its documents

## The problem

`tollgate-node` had 9,047 lines. Its struct `Node` had 26 public fields and was passed whole in 121 places, so any function could
reach any state, and nothing could be built without a mesh, a disk and lanes.

## Options

- **Move the files, and keep `Node` in a crate below them.** Not tried: a count of the imports had shown that it leaves a circle of 21 files.
- **One trait for the whole node, which each crate imports.** That is `Node` by another name.
- **A crate below the others for the lanes' handle.** It needs no traits, but gives the archiver the operator's commands, and the operator
  the archiver's.
- **Each crate states what it needs, and one file joins them.** Chosen.

## What there is now

| crate | owns | reaches the node through |
| --- | --- | --- |
| `admission` | the queues, the keyring, the meters, what is screened out | `LaneQueues` |
| `archiver` | the stores, their rations and health, the feed | `ArchivingLanes`, `Peers` |
| `operator` | the routes, the spans | `AdminLanes`, `Tokens`, `Readiness` |
| `process` | the log, the host's limits, the exit | nothing |

`process` was not planned. All three, and the witness, need to end the process or to lower a thread's priority.

`node/src/assembly.rs` builds each part from those before it. The mesh's handler used to get the node through a `OnceLock`, since the node held the
mesh. No answer to a call turned out to need the mesh, so that went. The check of the disk and the gathering of alarms had lived in the
archive's health, and are now `node/src/watch.rs`.

The traits are called once for a batch or a request of an operator, and never for a payment. Their cost was not measured.

## What changed in behaviour

The names of the log's targets follow the crates. A node's own alarms are sorted by their kind, as the directory's are.

## What is left

`operator` imports `admission`, `archiver`, `mesh` and `storage`, to read their figures. Copies of those types would hide the imports, and
cost a hundred lines. Five of the methods of `ArchivingLanes` go with the marks, the replay and the panel. A few small files changed so much that git
follows them only with `--find-renames=30%`.
