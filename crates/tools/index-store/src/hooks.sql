-- The cache of the log of webhooks. See records.rs.

-- One row. `stamp` rises each time the log has been read to its end. Whoever changes a hook locks this row first.
-- `old_copies` says from how many stores the copies of the last release have been imported.
CREATE TABLE hook_log (place {bytes}, stamp bigint NOT NULL, old_copies bigint NOT NULL);
INSERT INTO hook_log VALUES (NULL, 0, 0);

-- `reach` says how many stores are known to have the record. See `Reach`.
CREATE TABLE records (
    id {bytes} NOT NULL, version bigint NOT NULL, owner {bytes} NOT NULL, reach bigint NOT NULL, record {bytes} NOT NULL,
    PRIMARY KEY (id, version)
);
CREATE INDEX records_by_owner ON records (owner, version);
CREATE INDEX records_by_reach ON records (reach, id, version) WHERE reach < 2;

-- Records that are on their way to the log.
CREATE TABLE proposals (owner {bytes} NOT NULL, version bigint NOT NULL, id {bytes} NOT NULL, PRIMARY KEY (owner, version));

-- The hooks that exist, each with what its records come to. Readers queue their payments after `since`. One that `has_gap`
-- may have missed some. The times of failure are those of the first and the last of a run of failed rounds.
CREATE TABLE subscriptions (
    id {bytes} NOT NULL PRIMARY KEY, owner {bytes} NOT NULL, record {bytes} NOT NULL, epoch bigint NOT NULL,
    since bigint NOT NULL, has_gap bigint NOT NULL, first_failure bigint NOT NULL, last_failure bigint NOT NULL
);
CREATE INDEX subscriptions_by_owner ON subscriptions (owner);
CREATE INDEX subscriptions_with_gaps ON subscriptions (id) WHERE has_gap = 1;

-- A hook has yet to be queued its owner's entries after this position, up to `last_time`.
CREATE TABLE IF NOT EXISTS refills (
    id {bytes} NOT NULL PRIMARY KEY, owner {bytes} NOT NULL, time bigint NOT NULL, prefix bigint NOT NULL,
    last_time bigint NOT NULL
);

-- How many requests to change an owner's hooks have been served, and how many removed one without naming a revision.
CREATE TABLE IF NOT EXISTS revisions (
    owner {bytes} NOT NULL PRIMARY KEY, revision bigint NOT NULL, unordered_removals bigint NOT NULL
);
