# After a restore, two versions of a file could both be minted

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_lost_mint_cannot_be_sent_again_once_another_version_is_minted`.
- **Cost:** While the present rung lies in a restore's hole, an import that has rows to mint waits for the next, up to five minutes. Without the old witnesses, a hole lasts two hours by default.

A reviewer (a model) noted that a restore forgets the turns, and an independent tester of the wallet (a model) showed it. A restore lost a mint of 7,000. The file was corrected to 700 and imported, and the owner then sent the lost mint again, as the manual says. She had 7,700.

A turn keeps two versions from signing for one rung, and turns are not archived.

Ledger time does not go back at a restore, so only the rung that is open when an import begins can have been used before it. The import now asks whether that rung lies in a hole, with one absent ID for each shard that the feed has named, and if so lets it pass.

Waiting until no hole has the rung could take hours, and adds nothing. Waiting after every restore would also delay imports after an upgrade, which loses nothing.
