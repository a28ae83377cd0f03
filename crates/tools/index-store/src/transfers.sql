-- The keys that have paid. `key` is the owner, the transfer's key and the payment's position.
CREATE TABLE paid_keys (key {bytes} NOT NULL PRIMARY KEY, paid {bytes} NOT NULL) {clustered};

-- The bodies that may yet be accepted. `key` is the partition and a `Place`.
CREATE TABLE bodies (key {bytes} NOT NULL PRIMARY KEY, hash {bytes} NOT NULL, batch {bytes} NOT NULL);
{do not compress the batches}
