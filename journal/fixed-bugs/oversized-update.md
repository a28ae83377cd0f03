# A node that had missed 8 MiB of credentials never heard from the directory again

Subject: Tokens and security

- **Outcome:** Fixed.
- **Test:** `a_node_that_missed_megabytes_of_credentials_gets_them_in_messages_that_fit`,
  `a_node_joins_a_cluster_with_megabytes_of_credentials_in_messages_that_fit` and `all_credentials_together_have_a_bound`, in the directory's tests.
- **Cost:** All credentials together may take 32 MiB. If they take more than 1 MiB, a node that joins gets them just after it has started.

## How it showed

While one node was down, 270 tokens were issued for 1,024 owners each, and another token was revoked. The node came back, called itself
ready, and took the revoked token for good.

## The cause

An update held up to 1,024 facts, whatever their size. A link drops a message of over 8 MiB, so the same update was lost at every try.
The answer to a join holds the whole view, and crosses a link whenever the seed does not lead the directory.

## The fix

An update ends once it holds 1 MiB, and the agent asks for the rest at once. If the credentials are larger than that, the answer to a join
has only the founding ones and the version zero, so that the new node fetches every change in updates.

## Review

An independent reviewer read the fix. Updates go in the order of versions and end between two facts, so no revocation is lost between them.
But a view that was partway through could still hold a token whose name was revoked and later issued again.

A second independent reviewer fixed that: a revocation now keeps its place in the order of changes, which costs the directory one small record for each.
`a_view_that_has_passed_a_revocation_lacks_the_token_even_if_its_name_is_issued_again` failed before that change.
