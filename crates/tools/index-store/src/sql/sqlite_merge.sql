CREATE TRIGGER IF NOT EXISTS merge_hook BEFORE INSERT ON hooks
WHEN (new.due IS NOT NULL OR new.free > 0) AND EXISTS (SELECT 1 FROM hooks WHERE id = new.id) BEGIN
    DELETE FROM queues WHERE id = (SELECT id FROM hooks WHERE id = new.id AND since > new.since);
    UPDATE hooks SET since = new.since WHERE id = new.id AND since > new.since;
    SELECT raise(IGNORE);
END;
