# A damaged `archive.json` was never repaired, and stopped all archiving

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `a_damaged_manifest_is_repaired_from_the_other_store`
- **Cost:** The store gets a new identity, so it counts as replaced. It is compared before it is read again.

## How it showed

An independent tester of storage (a model) flipped one bit of that file in one store. Payments then reached neither store.

## The cause

Repairs go only to confirmed stores, and a store is confirmed only with a sound manifest.

## The fix

A node that finds it damaged writes the manifest of a store that it believes, if the damaged store has the same `epoch.json`. An absent manifest is not written, since the store may be an empty mount point. Nor is one that seems to be of a later version.
