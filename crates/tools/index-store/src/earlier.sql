-- One row: how far the feed has been read for the keys and refunds from before the export. `place` is null at first.
-- `clock` is the wall clock when the table was made.
CREATE TABLE earlier (place {bytes}, complete bigint NOT NULL, clock bigint NOT NULL);

-- The postings of that time that bear on refunds. `key` is the label that their entries would have.
CREATE TABLE earlier_refunds (key {bytes} NOT NULL PRIMARY KEY, posting {bytes} NOT NULL);

-- The owners that may have paid a payout of several parts. No rewind takes one out.
CREATE TABLE payout_owners (key {bytes} NOT NULL PRIMARY KEY) {clustered};
