# Designs and lists that were replaced

- [Coins in memory: bytes and cache misses](coin-memory.md)
- [The bugs of f27bd9e, and what became of them](outcomes.md)
- [A new shard that could not wait for its source shard](overdue-children.md)
- [The slowest percent belongs to the slowest machine](slow-machines.md)
- [Validating a payment at its home](validation-at-the-home.md)
