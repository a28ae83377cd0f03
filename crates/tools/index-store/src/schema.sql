-- Keys are concatenated big-endian bytes, so that one range of keys answers each question. Other bytes are borsh.
-- Times are Unix microseconds.

-- One row. See `State`.
CREATE TABLE state (
    format bigint NOT NULL, ledger {bytes} NOT NULL, number bigint NOT NULL, databases bigint NOT NULL,
    partitions bigint NOT NULL, readers bigint NOT NULL, epoch bigint NOT NULL, cut bigint NOT NULL, start bigint NOT NULL
);
CREATE TABLE readers (number bigint PRIMARY KEY, place {bytes} NOT NULL, complete bigint NOT NULL);
CREATE TABLE partitions (number bigint PRIMARY KEY, settled bigint NOT NULL);

CREATE TABLE inbox (
    part bigint NOT NULL, earliest bigint NOT NULL, latest bigint NOT NULL, size bigint NOT NULL, postings {bytes} NOT NULL
);
CREATE INDEX inbox_by_time ON inbox (part, earliest);

-- An account is the owner, and then a 4 and the asset unless that is the founding one.
-- `key` is the account, a 1 and the position. `label` is the account, a 0, the reference and the position. An opening balance has
-- no posting. Each dialect adds the indexes of both, `keyed_entries` to find rows by them, and `coins`, whose `key` is the
-- account, a 2, the amount and the coin's ID.
CREATE TABLE entries (
    key {bytes} NOT NULL, label {bytes}, time bigint NOT NULL, totals {bytes} NOT NULL, posting {bytes} {and a number}
);

-- Coins that are spent, and whose parents the ledger has lost.
CREATE TABLE unbacked (key {bytes} NOT NULL PRIMARY KEY) {clustered};

-- `due` is null while a hook has no deliveries. `free` is when its lease or its pause ends.
-- `hook` is what its records come to. Operators dump this table by itself, so its columns are fixed, and it may be here
-- before the others.
CREATE TABLE IF NOT EXISTS hooks (
    id {bytes} NOT NULL PRIMARY KEY, owner {bytes} NOT NULL, hook {bytes} NOT NULL, since bigint NOT NULL,
    due bigint, free bigint NOT NULL, failing bigint NOT NULL, trouble {bytes}
);
CREATE INDEX IF NOT EXISTS hooks_by_owner ON hooks (owner);
CREATE INDEX IF NOT EXISTS hooks_by_due ON hooks (failing, due) WHERE due IS NOT NULL;
CREATE TABLE deliveries (
    key {bytes} NOT NULL PRIMARY KEY, hook {bytes} NOT NULL, time bigint NOT NULL, due bigint NOT NULL,
    attempts bigint NOT NULL, event {bytes} NOT NULL
);
CREATE INDEX deliveries_by_due ON deliveries (hook, due);

{rest of the schema}
