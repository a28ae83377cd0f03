-- What this database knows of its hooks, beyond their rows. A database of version 1.0.0 gets these tables when it is opened.

-- The hooks for which readers queue deliveries. The times are those of the first and the last of a run of failed rounds.
-- `rival_secrets` were replaced by requests that named no revision.
CREATE TABLE queues (
    id {bytes} NOT NULL PRIMARY KEY, owner {bytes} NOT NULL, first_failure bigint NOT NULL, last_failure bigint NOT NULL,
    rival_secrets {bytes}
);
CREATE INDEX queues_by_owner ON queues (owner);

-- A hook that was put back has yet to be queued its owner's entries after this position, up to `last_time`.
CREATE TABLE refills (
    id {bytes} NOT NULL PRIMARY KEY, owner {bytes} NOT NULL, time bigint NOT NULL, prefix bigint NOT NULL,
    last_time bigint NOT NULL
);

-- How many requests to change an owner's hooks have been served, and how many removed one without naming a revision.
CREATE TABLE revisions (owner {bytes} NOT NULL PRIMARY KEY, revision bigint NOT NULL, unordered_removals bigint NOT NULL);

-- When each hook was last set or removed, by the index's clock. It orders this database's version and the archive's.
-- `hook` is null for a removal. A row of `hooks` that differs from it has been edited since: see versions.rs.
-- `requested` is 1 if a request is known to have made the change.
CREATE TABLE changes (id {bytes} NOT NULL PRIMARY KEY, owner {bytes} NOT NULL, time bigint NOT NULL, hook {bytes}, requested bigint NOT NULL);
CREATE INDEX changes_by_owner ON changes (owner);

-- A backup may have a hook that is here already, and a duplicate key would make PostgreSQL drop all its other rows. So the
-- hook that is here stays, and is refilled if the backup's is older. The trigger only notes that, since locking
-- the hook could deadlock with a reader. A row that was never due is from a request to version
-- 1.0.0, and not from a backup.
CREATE TABLE earlier_starts (id {bytes} NOT NULL, since bigint NOT NULL);
{merge hooks}
