# Small files and power cuts

Subject: Disks and memory

- **Decision:** One crate, `tollgate-durable`, writes small files: under another name, then a sync, a rename, and a sync of the folder.
- **Status:** In use since 82a4c34.
- **Key figure:** Of the nine places that we examined, two took all four steps.
- **What lost:** Repairing each place by itself.

After a power cut, `archive-checked` was empty. The node took its archive for a new one, and refused to start while that was away. The comment on the write said that losing the file only repeated a check. That was
wrong: the file also decides whether a missing archive is a mistake in the settings or an outage.

| what | it lacked |
| --- | --- |
| `archive-checked` | everything |
| `node.toml`, `shared.toml`, `ledger.json`, and the `local.json` of `up` | everything |
| the coin IDs that `import` writes | both syncs |
| the first contents of the log's `synced` | the temporary name, and a sync of its own |
| keys, certificates and tokens | the folder's sync |
| the cursor of `tollgate feed` | the folder's sync |
| the Python client's key file | the folder's sync, which it now does itself |
| the wallet's files | nothing, unless their folder was new |
| a node's identity and view | nothing, unless their folder was new |

The identity and the view keep storage's checksummed format, whose writer streams, and shares only the folder's sync. The mark of a damaged directory counts by its name alone, and was safe. Reports of the benchmark are not synced.

The test `small_files` records every sync of `init` and a node, and names any file that a cut could take. So it also covers files that are added later. A real cut, on a loop device that was shut down without a flush, now leaves the node
able to start with no archive.
