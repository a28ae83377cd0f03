# Clients used up a node's open files

Subject: Tokens and security

- **Outcome:** Fixed, with the other limits of a host.
- **Tests:** `surroundings`, in the cluster tests, and the unit tests of both `limits` modules.
- **Cost:** A node refuses to start with under 1,024 files or 40 spare threads.

## How it showed

With a hard limit of 1,024 files, three clients that kept within their limits made a node exit with "the disk failed".

## The cause

The public port admitted 4,096 connections, and the peer port 1,280 that had proved nothing, whatever the limit. Reading for the same kind of fault found these:

| limit | fault | now |
| --- | --- | --- |
| memory | It was read once, `memory.high` was ignored, and a higher `memory_limit` overrode the container's. | The lowest counts, and is read as the node runs. |
| memory | Admission took 16 MiB for each core: 1 GiB in a small container on 64 cores. | It takes an eighth of the memory at most, and 32 MiB at least. |
| threads | The pools ignored `pids.max`, a runtime could start 512 more, and a lane panicked without a helper for its replay. | The pools fit in half of what is spare, and helpers are optional. |
| disk | A disk without inodes counted as free. | It counts as full. No test covers this. |

## The fix for files

Clients get three eighths of the limit, and the peer port's strangers three sixteenths. Once a second the node counts its open files, and closes clients'
connections if less than a quarter is spare. The client with the most loses its oldest, as it already did at 4,096.

A fixed share alone would not do, since the node's own files grow with its shards, its history and its peers. Refusing each socket whose number is near
the limit needs no counting, but would let clients lock out the operator and the probes.

## What is left

Control groups are tested on a folder of files, and not in a container. A limit that is lowered below what is in use can end a node before it has
looked again. The thread pools and each client's own quotas are sized at the start. `ulimit -v` and `-d` are taken as bounds on resident memory,
though the allocator's reserves meet them sooner.
