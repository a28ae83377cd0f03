# `plan --retire` took abandoned witnesses for a quorum

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `retiring_the_abandoned_witnesses_proves_no_stop`.
- **Cost:** Until abandoned witnesses are replaced, a retirement needs their survivors.

## How it showed

An independent tester of the design review's suspects (a model) cut the nodes, one witness and one store off from the rest, and abandoned the other two witnesses. On the far side `plan --retire` retired those two and said "missing none". Both clusters acked rivals.

## The cause

A quorum was defined twice. The nodes counted an abandonment's survivors, but the retirement knew only the roster. An abandonment was kept only in the nodes' memory.

## The fix

Every store gets a note of an abandonment before any node takes it. `Quorum` is now the one definition, and a retirement's must include the survivors. [Notes in the stores](../decisions/notes-in-the-stores.md) has the design, and what lost.
