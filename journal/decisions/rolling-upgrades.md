# Raising the format while payments flow

Subject: Upgrades

- **Decision:** the directory first requires a format, and puts it in use only once every process has noted that on its disk. A test program that declares one more format stands in for the next release.
- **Status:** built. No conversion between two real formats exists yet.
- **Key figure:** through six restarts of a zone, a kill and a raise, at 10,000 payments a second, the slowest payment took 91 to 113 ms.
- **What lost:** a raise in one step, a format for each link, and a switch in the shipped binary.

## The problem

Every connection and file had to match one number. A changed message thus meant stopping the cluster. What the next release needs of this one cannot be added later: a handshake that takes a range, a way to ask for that range, and a clear refusal.

## The rule

Our plan was to ask every process whether it has the new format, and then to have the directory name it. That has a race. A process can be rolled back just after it has answered, and then gets an entry that it cannot read, before it hears from the directory.
We kept that rule in the model, `crates/core/topology/tests/raising.rs`, which finds the race. With two steps, none of its 19,442 states has an old build beside new data.

| option | verdict |
| --- | --- |
| One step | Unsafe, as above. |
| One step, with each link settling its format in the handshake | It should be safe, but a raise must drop every link, and a handshake must wait for a sync. Not built. |
| Two steps | Chosen. The mesh only compares two ranges. |

A node's note is its saved view. A witness has no view, so it is told, and rewrites its one file. A process that has lost its note with its disk is still shut out by the others' handshakes.
The node that takes the command asks every process itself. The directory's reports are seconds old, and have no witnesses.

Other files keep the number of the format in which their layout last changed. Stamping all with the cluster's number would force the next upgrade to wait until unchanged files had been rewritten.

## Testing with only one format

| option | verdict |
| --- | --- |
| Ship an invented format 26 | Dead code for ever. |
| A variable that makes the binary claim 26 | An operator could raise a real cluster to a number whose real bytes will differ. |
| Build a patched tree in CI | The most faithful, but a second build takes five minutes, and CI had three to spare. |
| `tollgate-next`: the same libraries, with a `main` that declares 25 to 26 | Chosen. It costs one more link, and is never installed. |

So the handshakes, both steps, the notes and the refusals run for real. **No message differs between the two formats,** and nothing yet chooses an encoding by `in_use`. The first real format should run the scenario with `--binary` and `--next-binary`.

## Figures

`tollgate-chaos --scenario rolling-upgrade --seconds 0`, on 32 cores at a load of 50 to 90. No payment failed in any run.

| build | payments a second | slowest, ms | the raise, s |
| --- | --- | --- | --- |
| unoptimised | 500 | 313, 387 | 1.4, 1.4 |
| release, at high priority | 10,000 | 113, 91, 111 | 1.4, 1.6, 1.4 |

[An earlier run](upgrade.md) had a payment of 1.8 s. We changed nothing about restarts for these runs, so we put that down to its busier machine.

The first run ended with a violation: the harness asks witnesses for their status, and they now refused its format. The harness declares both since. Commands that reach witnesses, such as `restore`, likewise need the new build.
