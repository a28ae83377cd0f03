ALTER TABLE inbox ALTER postings SET STORAGE EXTERNAL;

ALTER TABLE entries ADD PRIMARY KEY (key);
CREATE INDEX entries_by_label ON entries (label) WHERE label IS NOT NULL;
CREATE INDEX entries_by_time ON entries USING brin (time);
CREATE VIEW keyed_entries AS SELECT * FROM entries;

CREATE TABLE coins (key bytea NOT NULL PRIMARY KEY);
