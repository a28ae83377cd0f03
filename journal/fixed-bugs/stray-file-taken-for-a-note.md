# A stray file in a store was taken for a damaged note

Subject: The archive

- **Outcome:** Fixed, in cc6b848d.
- **Test:** `stray_files_and_folders_stop_no_node_witness_or_store`.
- **Cost:** None.

Our CI found it. The test leaves `notes.txt` in every folder, and `audit --offline` reported `epochs/000000/notes.txt` as damaged in both stores.

We had just begun to check the notes in `epochs/*/notes`, and took every name that began like that folder's for one of them. A note is now a file in that folder whose name ends in `.json`, as it is for those who read notes.
