# Expiry in the clients

Subject: SDKs and the wallet

- **Decision:** A client signs a payment again only after `expired`. An import takes its expiries from a fixed series (a *ladder*
  of *rungs*) and uses the ledger as its only record. A sweep has one expiry, which its caller saves. A client counts from the
  earlier of its own clock and a node's.
- **Status:** In force, since 9394258. An import now [finds its earlier mints in the feed](../fixed-bugs/import-mints-twice.md), and has no pilots.
- **Key figure:** 2,000 random histories of seven imports that overlap, are killed and come late mint every row once. The price is one status query for each five minutes of the ledger's age, which is 105,120 a year.
- **What lost:** A file of what the import has signed, one expiry for a whole import, a ladder for each mint, one mint followed by transfers, and a sweep that finds its expiry by searching. We chose by reasoning, and built none of them.

Before expiry, a client could be careless in one useful way: building the same payment twice gave the same bytes. `import`, the resuming
of sweeps, Python's `Payment.mint(nonce=...)` and the benchmark's starting coins all relied on that. Now the clock is an input to the ID.

## The format

The expiry is four bytes after the nonce, and replaces the last four bytes of the ID, which keeps 26 bytes of digest. `expired` is a rejection
code and not a fourth kind of verdict, since a client that knows only "rejected means that it did not happen" then does the right thing.

Code that took an ID for a digest had to be found. The history's Bloom filter took its eight bits from the last eight bytes, so half of them would have been
the same for all payments of a second. The packed form chose its cache line by the last byte, and the fault tests drew their sample by the last four.
No test failed for the first two: they would only have become slower. The benchmark's invented IDs had random expiries, four in ten of them in the past,
which would have sent those queries to the archive. In the packed form an expiry is its distance from the previous one, which is nearly always one byte.

To test [the protocol](../../docs/protocol.md), we wrote a client of 55 lines of JavaScript from it and the vectors, and ran it against a cluster. The author had
seen the code, so this shows that the document is right and complete enough to follow, and not that a stranger would find it clear.
It found one thing that we had overlooked: an expired payment whose input has since been spent may be rejected with `spent_or_missing`. The document now says so,
and the load no longer takes that for a wrong answer.

## Import

Two mints that differ only in expiry are both accepted, and the ledger cannot be asked whether a set was ever minted, only about one ID.

| option | why not |
| --- | --- |
| A file of what was signed | If it is lost, or a second machine runs the import, everything is minted twice. A missing file looks just like a first run. |
| One expiry, given by the operator | A run that is resumed after it must choose another, and then needs the list of all earlier ones. That is the file again. |
| A ladder of expiries for each mint | Safe. But an import that is resumed a year late costs 105,120 queries for each mint that is left. |
| One mint of the total, then transfers | The transfers cannot double, but the one mint still needs the ladder, and the IDs of accepted transfers must still be searched for. The supply is wrong meanwhile. |
| **One ladder, with a pilot** | Chosen. |

The rules are at the top of [once.rs](../../crates/tools/bulk/src/once.rs). The first mint that is left, the *pilot*, must be
accepted at a rung before any other is signed for it, so one `expired` clears the rung for all. The ladder needs a lower end that
every run agrees on and that can never change, so the ledger's ID now begins with the time of its founding. Mints go in groups of
65,536, because if a rung expires in the middle of a group, each remaining mint of that group must be answered `expired` before it
is signed again.

We tried three shortcuts in the model, and it caught each with its first history: signing the others together with the pilot, passing over a rung without asking,
and taking as the next pilot whichever mint was first called expired.

What it costs: checking every rung since the founding needs the archive, and grows with the ledger's age. Each group also waits
for its pilot and for its last answer.

## Sweeps

Paying twice is not the danger, since two versions of a link spend the same head. The danger is that a merchant who resumes with a new expiry is told that the
head is spent, and does not know the ID of the coin that holds everything. A ladder would find it without saved state, but a head that really was spent elsewhere would
cost a search of its whole age before the error. So `sweep` requires an expiry, and stops when the first unaccepted link expires.

That stop is an error of its own, and not a rejection. The documented reaction to a rejection is to leave out the next receipt, which would have dropped a good coin
every five minutes. A later link's `expired` can arrive before an earlier link's `accepted`, so it only truncates the window.

## Clocks

No safety depends on a client's clock, but a payment that expires in a year is in doubt for a year, and the wallet makes no other meanwhile. Trusting the node alone
only moves that risk to the node. So the client takes the earlier of the two clocks, and drops one when an `expired` shows it to be more than ten seconds slow.
One wrong clock of the two then costs at most one expired payment. If both are far ahead, the payment is in doubt until its time.

The first version assumed that the ledger's time runs on after an `expired`, and kept a node's reading for good. Neither holds after the cluster's clocks have jumped ahead and been
set right. A client that had heard one `expired` during the jump went on signing a year ahead, and was answered `expiry_too_far` until it was restarted. Now a node's clock is read again
every ten seconds while it is followed, and if both clocks are behind the ledger, the client assumes no more than the last expiry that it saw pass.

## The load

An expired payment's outputs were already among the generator's spendable coins, and each payment that took one would have expired
in turn. So the generator skips them, gives up the descendants that were waiting, and spends the inputs again, which also checks
that they were released. An expired payment counts as infinitely slow. Since a cluster that answered `expired` to everything would
break no other rule, both checkers also refuse an `expired` that comes more than two seconds early.

`no-majority` with `--expire-after 2` first failed its own demand that the other shards keep serving. It signed its probes five seconds before sending them, so they
had rightly expired. It now signs them just before.

The starting coins' IDs no longer follow from the seed alone, so processes that share them pass `--import-expiry`. The import's ladder would have cost every
process a query for each mint.

## What is left

The ladder relies on final answers staying final. A ledger that is restored to a moment in the middle of an import could keep some mints of a rung and lose their
pilot, since timestamps order only parents and children. Repeating the import there would mint those rows twice. A restore should therefore not cut through an import.
