CREATE TRIGGER IF NOT EXISTS merge_hook BEFORE INSERT ON hooks
WHEN (new.due IS NOT NULL OR new.free > 0) AND EXISTS (SELECT 1 FROM hooks WHERE id = new.id) BEGIN
    INSERT INTO earlier_starts SELECT id, new.since FROM hooks WHERE id = new.id AND since > new.since;
    SELECT raise(IGNORE);
END;
