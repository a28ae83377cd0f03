# A witness that had yet to learn of removals took a removed node's other requests

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `hearing` in the witness's tests. Three of its four failed before, as described below. The fourth shows that a sound node still stops a reverted witness.
- **Cost:** `tollgate upgrade` waits for a witness that has heard neither a store nor two nodes. Nothing else waits longer than it did.

A second reader (a model) found it in [the fix for starts without the archive](removal-unknown-without-the-archive.md). While such a witness held its hearing, a removed node's key could do three things to it.

| request | what it did | now |
| --- | --- | --- |
| `NoteRotation` | It noted a rotation of the issuer that had never happened. | It is held. |
| `Remind` | A reply that the witness had never given stopped it. | It is held. |
| `RequireFormat` | It rewrote the marks in a format that the last release cannot open. | It is answered with the status alone. A raise repeats it. |

`Desk::screen` named the requests that it held back, and let all others pass. It now lists every kind, so a new one needs a decision.

What is held counts when the hearing ends, unless its sender is then revoked. Dropping it would be wrong, since a node sends it only once on a channel. A witness that is reverted into its hearing would miss the one reminder that stops it, and then answer for marks that it has forgotten.
