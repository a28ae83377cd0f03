# A restore doubts what it may have lost, and nodes leave it reminders

Subject: Restores and audits

- **Decision:** a restored cluster refuses the payments that a lost order, rotation or seizure could have forbidden, until an admin confirms the asset. Facts that no payment shows reach the next restore as empty files.
- **Status:** stands, since format 28.
- **Key figure:** it adds no work for each payment in a cluster without doubts, and no reading of segments to a restore. Nothing was timed.
- **What lost:** judging in the shards, ending a doubt with the next order, holding the whole ledger, and one file that is rewritten.

## The problem

A restore [could thaw an owner or reinstate an issuer](../fixed-bugs/lost-order-thaws-an-owner.md), [forgot revoked keys](../fixed-bugs/revoked-key-returns-after-a-restore.md), and [could not tell when timestamps had been early](../fixed-bugs/until-keeps-later-payments.md).

## The rules

| the plan finds | in doubt | refused |
| --- | --- | --- |
| An order is lost. | Every asset that has an authority, or has lost its registration. The file alone said which. | Spends and seizures, as `frozen`. |
| A rotation is lost. | Every asset. | Mints, redemptions and seizures, as `not_issuer`. |
| A thaw ended after the start of a hole. | Its asset, if that allows seizure. | Spends and seizures, as `frozen`. |
| The old epoch opened with a doubt, and no store has its confirmation. | The same. | The same. |

## The options

None but the chosen ones was built.

| question | chosen | what lost, and why |
| --- | --- | --- |
| Who refuses? | Each node's signature threads, by its view. A doubt is in the genesis and only ends, so a view that is behind can only refuse. | In the shards it needs a new write, a new piece of the checkpoint, and a driver that reaches every shard. It would let an accepted payment be sent again meanwhile. |
| What ends a doubt? | An admin's command, for one asset. | The asset's next order proves nothing if two were lost, or a list was long. |
| How much is held? | The asset's spends, or its mints. | One switch for the ledger would stop assets that nobody can freeze. |
| Which code does a client get? | The two retries that already mean it. | A new one is unknown to every released SDK. |
| How is a fact stored? | As an empty file whose name says it. The union of all stores counts. | One file with the whole set can be damaged, and a deposed leader can replace it with an older one. |
| Where? | In `reminders/`, which the directory's leader compares by listings. | In an epoch's folder, each file would be read from each store in every round of mending. |

No model was written. The one rule of safety is that a view gains no doubt and loses none before the confirmation.
