# The index

- **Decision:** readers of the feed only append to an inbox. It is settled in the order of time once every reader has passed, into entries with running totals.
- **Status:** current.
- **Key figure:** a balance at any time is one seek in one B-tree, however many coins or payments the owner has.
- **What lost:** applying payments as they come; a reader of the feed for each database; a cache of tokens.
