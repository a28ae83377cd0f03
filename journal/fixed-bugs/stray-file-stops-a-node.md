# A stray file stopped a node at every start

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `stray_files_and_folders_stop_no_node_witness_or_store`, which litters every folder of the nodes, the witnesses and the stores.
- **Cost:** One `stat` for each file that is listed.

An independent reviewer (a model) found it by reading. A start deletes whatever no checkpoint names. It took every entry of `spool` for a folder, and every entry of `checkpoints` and `history` for a file. One of the other kind, such as `.DS_Store` or `lost+found`, failed with "the disk failed".

Those listings now pass over hidden files, entries of the wrong kind, and folders that are not named like a shard's.
