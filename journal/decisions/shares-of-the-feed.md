# The follower and the index have shares of the feed

Subject: The feed

- **Decision:** A node divides its feed's rate and calls among four groups of tokens: followers, indexes, other unlimited tokens, and the rest. A credential's name and rate limit decide its group.
- **Status:** It stands. It replaces the equal parts for all tokens of [the feed](feed.md).
- **Key figure:** Forty ordinary readers put a follower 44 s behind. It now has at least a quarter of `feed_rate`, with any number of them.
- **What lost:** A flag in the request, a new scope, a weight, and putting readers at the present first.

## The problem

A tester (a model) let forty wallets search the feed under 1,000 payments a second, with `feed_rate` at 1 MiB. The follower had a forty-first of the rate, so a disaster would have lost more acks.
By reading we found a second way: four tokens could hold all 128 calls of a node, and the follower was then refused outright.

## The options

We compared these by argument, and built only the last.

| option | why not |
| --- | --- |
| The reader says that it is a follower. | Any reader can say so. |
| Readers at the present go first. | A crowd can read the whole ledger at the present too. A follower that has fallen behind would never come back. |
| Tokens that see every owner go first. | An auditor's token is just like the follower's, and so is that of any client that was issued without owners. |
| A new scope, or a field of the credential. | It needs a new format, and every follower and index would stay unprotected until somebody issued it a new token. |
| A large weight for some tokens. | Enough others outweigh any number. |
| Groups, by the credential's name and rate limit. | Chosen. The manual has always named these tokens `follower` and `index`, and only an admin names a token. An admin's token, which `init` makes, has no rate limit. |

The follower and the index are apart, since an index that reads everything again wants the whole rate for hours. A follower whose token has another name and a rate limit is an ordinary reader.

## In detail

A node that reads its spool for a peer looks up the token's group in its own credentials, so nothing new crosses the network. A quarter of the default rate is about 60,000 small payments a second at each node.
