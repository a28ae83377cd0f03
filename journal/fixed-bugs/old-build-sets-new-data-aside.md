# deabbc1e took a disk of format 27 for a damaged one, and set it aside

Subject: Upgrades

- **Found by:** an independent tester (a model), who [upgraded a loaded cluster](../decisions/checking-the-release.md), registered an asset, and then started deabbc1e on one node by mistake.
- **Outcome:** Fixed, before format 27 was released.
- **Test:** `what_the_format_before_has_stored_opens_in_place` and `deabbc1e_refuses_a_node_that_this_build_has_founded`.
- **Cost:** A node of deabbc1e refuses with "its version is 27", and not with the plainer sentence about the upgrade.

The manual says that too old a build refuses to start, and leaves the data intact. The node instead logged "stored data is damaged", moved all its data to `set-aside`, and tried to join as a new node. It did so in both runs.
No payment was lost. But the format is raised unattended, so an operator may roll back without knowing of it, and would then empty every node in turn.

A node learned the required format from its saved view, which it first had to decode. A view with an asset's charter does not decode in deabbc1e, and a file that does not decode counts as damaged.
The scenario `rolling-upgrade` missed it, since it starts the earlier build before it registers an asset. Witnesses were not affected: their file's header has the required format.

The nodes now follow the same rule. From format 27 on, the view's header has the required format, and the identity's has the founding one. Every build checks the header first.
