# Designs and lists that were replaced

- [Every change up to 657d967a](changes-until-657d967a.md)
- [Every change in 1.0.0 and deabbc1e](changes-until-deabbc1e.md)
- [Coins in memory: bytes and cache misses](coin-memory.md)
- [The figures of e2d949f and f27bd9e](earlier-figures.md)
- [The figures before team leaders](figures-before-team-leaders.md)
- [The first figures of transfers](first-figures-of-transfers.md)
- [The guarantees of a cluster without witnesses](guarantees-without-witnesses.md)
- [The bugs of f27bd9e, and what became of them](outcomes.md)
- [A new shard that could not wait for its source shard](overdue-children.md)
- [Replication without witnesses](replication-without-witnesses.md)
- [The slowest percent belongs to the slowest machine](slow-machines.md)
- [Validating a payment at its home](validation-at-the-home.md)
- [What earlier versions got wrong](what-earlier-versions-got-wrong.md)
