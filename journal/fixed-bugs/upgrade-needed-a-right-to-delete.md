# The upgrade from 657d967a needed a right that no page gives

Subject: Upgrades

- **Outcome:** Fixed. No release had the bug.
- **Test:** `a_note_that_is_absent_needs_no_deletion`.
- **Cost:** Two reads of each store.

An independent tester of the operator's tools (a model) ran it on S3 with the documented rights, and it failed at once with "Access Denied". An earlier fix had made each attempt begin by deleting the notes of the last one, even if there were none.
It now deletes only a note that exists. Going back after a failed attempt still needs that right, and the manual says so.
