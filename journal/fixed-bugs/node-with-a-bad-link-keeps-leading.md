# A node with a lossy or narrow link keeps leading

- **Outcome:** Not tried yet.
- **Test:** `test_node_with_a_bad_link_keeps_leading` in `scenes/`, which is expected to fail.
- **Still open:** Uncontested payments at sound nodes then wait for over 10 s.

An independent tester of the core (a model) had one node lose a quarter of its packets, and another tester gave one a link of 3 to 6 Mbit/s. A node's slowness counts its processor and disk, but not its network, so the planner gives it its leaderships back.

Only the narrow link has a scene. That of the lossy link showed the bug in as few as 3 payments of 7,500, which is too close for CI.
