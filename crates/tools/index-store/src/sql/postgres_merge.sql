CREATE OR REPLACE FUNCTION merge_hook() RETURNS trigger LANGUAGE plpgsql SET search_path FROM CURRENT AS $$ BEGIN
    IF (new.due IS NOT NULL OR new.free > 0) AND EXISTS (SELECT 1 FROM hooks WHERE id = new.id) THEN
        INSERT INTO earlier_starts SELECT id, new.since FROM hooks WHERE id = new.id AND since > new.since;
        RETURN NULL;
    END IF;
    RETURN new;
END $$;
DROP TRIGGER IF EXISTS merge_hook ON hooks;
CREATE TRIGGER merge_hook BEFORE INSERT ON hooks FOR EACH ROW EXECUTE FUNCTION merge_hook();
