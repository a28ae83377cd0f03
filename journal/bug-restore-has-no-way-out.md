# A cluster that is restored from a backup cannot be brought back

- **Outcome:** Not reached.
- **Test:** `a_cluster_that_is_restored_from_a_backup_can_be_brought_back`, which is expected to fail.
- **Cost:** None.
- **Still open:** A cluster that is restored from a cold backup refuses to serve if it had run since. Even after `vouch --accept-loss`, each shard that had archived a later payment stays stopped, since nothing replays the archive into it.

## What has changed

The restored cluster used to deny payments that its archive held, pass its audit, and never archive again. It now [refuses, and fails its audit](bug-old-majority.md).

After `--accept-loss` a shard can still give wrong answers until its first upload finds the later segments, which takes up to a second.

## A fix to try

Replay the archive's later payments before serving, or begin a new epoch when the loss is accepted. Shards are archived up to different moments, so a replay must cut them at one watermark.
