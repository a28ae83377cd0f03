# `upgrade` said "The upgrade is finished", and had raised no format

Subject: Upgrades

- **Outcome:** Fixed.
- **Test:** the end of `what_657d967a_has_stored_comes_whole_through_the_upgrade`.
- **Cost:** One listing.

An independent tester of the operator's tools (a model) ran the last step of a rolling upgrade at an endpoint that did not answer, in a cluster that had once come from 657d967a. It exited 0.

The command took silence for a node of that release, found the old upgrade's notes in the archive, and reported that upgrade as finished.

Once a witness of the new cluster has copied its marks to the archive, the old upgrade is over. From then on, a command that names endpoints and reaches none fails with "cannot reach the cluster".
