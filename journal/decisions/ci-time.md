# Where CI's time goes

- **Decision:** Everything that does not depend on timing runs at once, beside the build. The tests of real processes follow, with the machine to themselves, as before.
- **Status:** In use. The saving below is an estimate from the parts' old times.
- **Key figure:** The tests of real processes alone take 13.5 of CI's 22 to 25 minutes, so the aim of 15 is out of reach while they run as they do.
- **What lost:** Running more fault scenarios at once, a test runner that overlaps test binaries, and shorter waits in the fault tests.

## The parts

These are from one run on 32 cores, shortly before 87c17fa. Each part waited for the one before it.

| part | seconds | depends on timing? |
| --- | --- | --- |
| installing `cargo-deny` | not timed | no |
| `cargo doc` and Clippy | 90 | no |
| building the tests | 109 | no |
| the planted bugs, with their own build | 188 | no |
| Python's packages and lints | 47 | no |
| the fault scenarios, six at a time | 323 | yes |
| the hot scenarios, one at a time | 224 | yes |
| the cluster tests | 148 | yes |
| Python's tests | 112 | yes |
| the load engine's planted faults | 71 | a little |
| the model of claims | 54 | no |
| all other test binaries | about 120 | some |

## What changed

- The first five rows now run together. Cargo locks its folder, so the lints have their own. A machine with under 16 cores still runs them in turn, for want of memory.
- The S3 server was compiled by the first cluster test that needed it, on every core, beside some thirty clusters with time limits. It is now installed with the build.
- Several tests could install DuckDB into one folder at the same time, since only the S3 server's installation was behind a lock. We have not seen that fail, and it now happens once.
- One planted fault of the load engine leaves payments undecided for good, so its test waited out the engine's minute. It now waits 10 s for the same violation, and the test takes 21 s instead of 71.
- The model of claims gives each case up to eight threads instead of two. It explores the same states.
- Once CI had grown to 31 minutes, it dropped the build's debug data, and the two longest scenarios, which used to end last, were started first. We had no quiet machine on which to time either.
- The hot scenarios took 313 s, one at a time, although each keeps about one core busy. Eleven now run four at a time on 32 cores. On 20 cores, three at a time, all twelve took 138 s. At a load average of 400, three missed the 10 s limit on claims. `slow-survivor` still runs alone: beside two others at a load average of 150, one of its claims lasted 11.7 s.
- The simulator takes [a third less CPU](simulator.md#speed), which also shortens the planted bugs.
- `archive_bill` runs beside the SDKs' tests, and no longer among thirty clusters. It scales a minute up to a month, so 18 further listings, as after handovers, use up its margin.
- `scripts/quick-test` leaves out the simulator's scripted attacks, which took 298 s of it on a busy machine. After a change to one line of `multiraft` it takes 400 s of CPU, half of that to build. That was 201 s at a load average of 126.

## What we left

Most of the rest is waiting, and more clusters at once would shorten it. But these tests hold nodes to limits such as 10 s for a claim, which [starved nodes have missed](../fixed-bugs/before-f27bd9e.md#tests-that-were-themselves-wrong).
A runner that overlaps test binaries would put the simulator's threads beside them in the same way. Two cluster tests watch for 120 s that no node stops, and shortening that would ease them.

We also read the scenarios, and the cluster tests that sleep or set a deadline, for races that a busy machine could lose. Three remained, and have [since been removed](../fixed-bugs/flaky-tests.md). Two cluster tests needed
a mint to be accepted before an expiry of 3 s and 5 s, and `validator-crash` needed one claim within half a second. A machine that stalled for that long would have failed them with no wrong answer.
