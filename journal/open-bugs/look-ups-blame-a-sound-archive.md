# Look-ups blame a sound archive

- **Outcome:** Not tried yet.
- **Test:** `test_look_ups_blame_a_sound_archive` in `scenes/`, which is expected to fail.
- **Still open:** A read-back gets `archive_unavailable` if it cannot reach the leader. So does every old status while the stores take 1.4 s a call, with no alarm.

An independent tester of the core (a model) showed both. The search for a record is sent once, to the leader alone. The calls of one old status share 2.5 s, and a read that runs out of time notes no failure.

Only the read-back has a scene. That of the slow stores, which 3104cdc5 has, showed the bug after 200 s in one run, and had not ended after 400 s in another. We did not trace that.
