-- A payment costs as many pages as it changes, so one tree has all keys of an owner side by side: labels, entries and coins.
-- `entry` is a row of `entries`, or null for a coin.
CREATE TABLE coins (key BLOB NOT NULL PRIMARY KEY, entry INTEGER) WITHOUT ROWID;
CREATE VIEW keyed_entries AS
    SELECT coins.key, coins.key AS label, entry, totals, posting FROM coins CROSS JOIN entries ON entries.number = entry;
CREATE INDEX entries_by_time ON entries (time);

CREATE TRIGGER add_entry AFTER INSERT ON entries BEGIN
    INSERT INTO coins VALUES (new.key, new.number);
END;
CREATE TRIGGER add_label AFTER INSERT ON entries WHEN new.label IS NOT NULL BEGIN
    INSERT INTO coins VALUES (new.label, new.number);
END;
CREATE TRIGGER delete_entry INSTEAD OF DELETE ON keyed_entries BEGIN
    DELETE FROM coins WHERE key IN (old.key, (SELECT label FROM entries WHERE number = old.entry));
    DELETE FROM entries WHERE number = old.entry;
END;
