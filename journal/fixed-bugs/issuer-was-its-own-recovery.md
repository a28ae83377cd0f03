# The admin's folder was enough to take a ledger for good

Subject: Assets, issuers and imports

- **Outcome:** Fixed for new ledgers on several machines.
- **Test:** `recovery_owner` in the cluster tests of disasters.
- **Cost:** Format 26. There is one more key to keep, and if it is lost the issuer can never be replaced.

A reviewer (a model) noted that the founding issuer was its own recovery owner, and that `init` put its key beside `admin.token`. Whoever copied that folder could sign and submit a rotation to keys of their own. The manual said to name a recovery key, but nothing did so by default.

`init` now signs rotation 1 itself, which keeps the issuer and names another recovery owner. It is part of the genesis and holds from time zero, so minting never pauses. At first only the nodes archived it, and an independent tester (a model) showed that a very early restore then lost it. Now `init` does too. The new key lies outside `admin`, but on the same machine until the operator moves it. `--recovery` avoids even that.

A cluster on one machine is left as it was, since the guide's examples rotate with `issuer.key`. With `--issuer`, `init` has no key to sign with, and leaves none beside the token. Requiring `--recovery` would have broken every script that calls `init`.
