# IPv6 hosts gave bad URLs, and a failed `init` could not be repeated

Subject: Operations

## Hosts, names and locations

With `host = "::1"`, `init` printed `https://::1:7400`, and the node listened on `0.0.0.0` by default. Addresses were joined and split at a colon, and nothing checked the host. Looking at all else that an operator writes showed more of the kind.

| written | what happened | now |
| --- | --- | --- |
| a name with only an IPv6 address | nobody reached the listener | the node listens on both families |
| `a.test:7400` as a host, or `::1:8400` as an address | taken, and failed later | refused |
| `api_listen = "0.0.0.0:7400"` with no `host` | clients were sent to `0.0.0.0` | they get the host of the peer address |
| the zones `east` and `East` | two zones, which could hold a shard's majority | refused by `init`, a join and `witness add` |
| `s3:/bucket` or `~/archive` | a local directory of that name | refused |
| an `--out` with a space | the printed `export` lines failed | they are quoted |

A host is now valid if TLS takes it as a server's name. Our first check of locations ran after `init` had made the path absolute, and so caught nothing. The test showed that.

## A failed `init`

`init` drew a ledger's ID, and created the archive in one store after another. If the mirror failed, the first store kept that ID for good, and refused the next.

Now every store is tested before any gets the ID. That leaves failures between the two creates, or while the folders are written. For those the ID is kept in `--out` until `init` has succeeded, and a repeat takes it.
Deleting what was created would have been simpler, but the documented rights do not allow it.

A repeat still refuses to overwrite a node's folder, since that node may have been started. It also fails if the archive was created and the number of shards has since changed.

The tests are in `crates/tollgate/tests/cluster/forming.rs`.
