# The scenarios' checker passed five broken histories

Subject: Testing

- **Outcome:** Fixed.
- **Test:** the last five tests of `crates/testing/chaos/src/check/tests.rs`.
- **Cost:** The record has two new kinds of entry. Older records can still be judged, but their faults then excuse no refused status.

## How it showed

A reader wrote five histories by hand, each of which breaks a promise, and the checker found nothing in any of them.

## The cause and the fix

| the history | why it passed | the rule now |
| --- | --- | --- |
| The status of an acked payment is refused for a minute, with no fault. | No refusal was ever judged. | The harness records from when to when nodes, links or stores had faults. A refusal needs one of those within 10 s. What clients do is no excuse. |
| An acked output is called held, with no rival. | `input_held` was judged only by how long it lasted. | It needs some other submission to have named one of the inputs. |
| A payment is not found after its child was acked. | Only a payment's own ack counted as knowledge. | An ack or an unspent output proves all ancestors accepted. |
| An owner is kept from a coin for 80 s, and is sometimes told `overloaded`. | Any other reason ended the run of refusals. | Other refusals between one `input_held` and the next continue it. |
| On an outside cluster, `no_majority` for one shard excuses a claim on another. | The record had no shards. | It lists the shards as the run began, and the refused request must have needed one that the claim needs. |

`sweep-chain` recorded only the acks that the SDK reports, so the checker never saw a `parent_unseen` on a chain. A second chain on the same
shard now runs beside it, through the leader's death too, and records every answer.

One gap stays. The scenario `hostile-client` counts its attacks as faults, since some of them attack the port that would carry the answer.

## Changed tests

None was eased. Every scenario is now held to the rules above.

## Review

An independent reviewer looked for right histories that the new rules accuse, and wrote two by hand. Both were accused, and are now tests.

- A spare node that is joining answers `not_validating`, and `scale-out` has no fault to excuse that. Such a refusal is now allowed until that endpoint has first served something.
- A payment met a short claim, waited out an outage of its own home, and met another. That counted as one long claim. Refusals during such an outage no longer continue the run.

The rules for ancestors and for `input_held` with no rival accuse no right history that they could find. The rule for statuses knows only the faults that the harness made, so a machine that stalls
for the 3 s of a request's deadline can still break it.

A second independent reviewer compared both excuses with the checker as it was before these rules. That allowed every refusal of a status, and counted only `input_held` towards a run of refusals.
So the excuses narrow only the new rules, and every history that was accused then still is. An endpoint that never serves anything is excused for the whole run.
