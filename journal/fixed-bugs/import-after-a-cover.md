# After `restore --cover`, an import minted the covered rows again

Subject: Assets, issuers and imports

- **Outcome:** Fixed.
- **Test:** `a_row_that_the_cover_has_made_is_not_minted_again`.
- **Since:** [`--cover` is gone](../decisions/no-cover.md), with `GetCover` and their tests. `a_covered_ledger_opens_balances_and_guards_its_refunds_through_another_restore` tests the covers that exist.
- **Cost:** One or two hashes for each spent coin in the feed whose expiry is a rung, and a table of IDs for identical rows of which one is spent.

An independent tester of the wallet (a model) repeated an import of 61,770 after such a restore, and the owners had 67,910.

An import knew a row as minted only if the feed gave its mint. A cover makes the coin of a lost mint without the mint.

A cover is made only for a coin that a kept payment spends, and the feed has that payment. A coin's ID follows from its row and its expiry, so the import now compares spent coins with its rows, and a match counts as the mint. A file that lacks such a row is refused, as for any other.
Asking the cluster would not do: it says `maybe_lost` of a covered mint and of one that is simply gone.

A spent coin does not show its set's name. So if a cover is all that is left of a set, another spelling of its name is not recognized.
