# Raising the format with no command

Subject: Upgrades

- **Decision:** The directory's members raise the format once every process has been up for a day in a build that has the newer one. A hold is a record in the directory.
- **Status:** In force.
- **Key figure:** None was measured. Format 26's fixes of safety did nothing in a cluster whose operator had not run `tollgate upgrade`.
- **What lost:** A stored time of the upgrade; a hold in the settings, in each node's folder or in the archive.

## The day

| option | verdict |
| --- | --- |
| Store when every process was first seen with the build. | It trusts a wall clock, and the older build would not erase it on a return. |
| Add up running time on each disk. | The older build would leave that file alone too, so a return would go unnoticed. |
| One node watches the others for a day. | It misses a return between two looks, and each `status` would give another time. |
| Take the shortest uptime. | Chosen. Nothing is stored, and every error makes the wait longer. |

The price is that a cluster in which some process restarts every day never raises its format by itself. `status` shows that, and the command still works.

Witnesses have always told their uptime. Nodes are asked by a new call, and only after a roll call in which all offered format 27.

## The hold

It must be written while the cluster has format 26, whose types are frozen, and must outlast a return to deabbc1e.

| place | verdict |
| --- | --- |
| A key of `node.toml` | deabbc1e refuses unknown keys, so the hold itself would prevent the return. |
| A field of the directory's settings | It changes a frozen type. |
| A file in each node's data | It fades as disks are replaced, and a release needs every node. |
| An object in the archive | It needs the stores, and cannot be ordered against a raise. |
| A credential with no scope, under a name that no token can have | Chosen. The directory replicates it in format 26, and judges the hold and the raise in one order. |

The last is a borrowed type, and deabbc1e shows it in `credential list`. A release is a revocation, so it takes five seconds and needs every shard.
