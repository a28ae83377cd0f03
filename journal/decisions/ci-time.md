# Where CI's time goes

Subject: Testing

- **Decision:** The lints run beside the build. Then all Rust tests come from one weighted queue of cargo-nextest, with the SDKs' tests beside it. Simulators get only the processor time that clusters leave, and clusters keep their files in memory.
- **Status:** In use. It replaces [the first design](#the-first-design), in which the tests of real processes had the machine to themselves.
- **Key figure:** A cluster test keeps 0.35 of a core busy, and a fault scenario from one to four. Run binary by binary, they left most of the machine idle.
- **What lost:** The SDKs' tests inside the queue, less optimisation for the tests' build, and shorter waits in the fault tests.

## The problem

CI took 34 to 43 minutes on 32 cores. Some ninety test binaries ran in turn, each ending with its longest test alone. Then came the SDKs, and then four scenes in Python, two of which
played four times. Every run also compiled 657d967a for the scenes, which did not use it.

## What the tests cost

We had no quiet machine. These are from one run at a load average of 100 to 400, nine tests at a time, with the server's outer crates at `opt-level = 1`. So the wall times are too high, and no change was timed alone.

| part | wall time, summed | CPU time |
| --- | --- | --- |
| 469 cluster tests | 6,400 s | 2,300 s |
| a fault scenario (twelve of 40) | 41 to 203 s | 38 to 178 s |
| a hot scenario (two of 12) | 22 and 26 s | |
| each of the simulator's seven tests of 200 seeds on slow machines | | over 100 s, when we stopped them |
| Python's tests and lints | 519 s | 294 s |
| building the workspace's tests, without the dependencies | | 54 min |
| `cargo build --release`, about what 657d967a cost | | 96 min |
| compiling the S3 server | | 5 min |
| the lints | | 13 min |
| the planted bugs: their build, and their run | | 16 and 17 min |

The longest cluster tests take 140 to 180 s, nearly all of it waiting for the product's own timers. They now start first, so shortening them would gain little, and might ease them.

## The design

- **Two groups share the machine.** `real-time` has a slot for each core, and a weight of 1 stands for half a core, so its tests ask for about half of the machine. `simulated` runs in Linux's idle class, which any waking thread displaces at once.
- **Three tests get room.** `retry_storm` starts four busy threads for each core, so it runs alone and last. `slow_survivor` and `archive_bill` take half of the slots each, after the other clusters. The other hot scenarios were one test, and now are one each.
- **Files are in `/dev/shm`,** except in the tests of damaged, full, slow and hung disks, of installing, of small files and in the soak. The tests of the other crates stay on the disk too, since some depend on direct I/O or on the reuse of inodes.
- **A process for each test** undid three things that a static had shared. The installation of DuckDB and the S3 server now takes a file lock, a range of ports is reserved by a UDP socket, and the stored clusters of old releases have a group of one.
- **The build** leaves out the examples (about 7% of the workspace's compiling), which are still linted. cargo-deny and cargo-nextest come ready-made from conda-forge where micromamba is installed. The S3 server is compiled beside the build, and not after it.

The workspace is still compiled three times: for the tests, for the lints (checked only), and its core again with the planted bugs. A test binary with little in it compiles and links in under a second, and the largest take minutes to optimise. So merging test binaries or a faster linker would gain little. We kept `opt-level = 3`, so that the tests run the code that ships.

## The scenes

| scene | the test that succeeds it, in `crates/tollgate/tests/cluster` |
| --- | --- |
| `narrow_node_keeps_leading` | `narrow_link.rs`, with the same link, load, resends, limit and four plays |
| `follower_reads_back_first` | `follower_delay.rs`, with the same backlog, limit and four plays |
| `clock_step_refuses_statuses` | `clock_steps.rs`, with twenty steps in one play instead of five in each of four |
| `newest_disks_after_a_backup` | `newest_disks.rs`. It puts the witnesses' old copies of their marks back, where the scene unmounted their stores |

With the two fixes undone, the first test failed with a wait of 26.2 s, where the scene had shown 26.3, and the second with 14 s. The other two show their open bugs.

## Wrong guesses

- We expected the cluster tests to be the largest cost. From the samples above, the fault scenarios take about as long, and the simulator's attacks more processor time.
- We expected `nice` to protect a test from other users of the machine. Linux shares the processors between sessions first, so it acts only within one run.

## The first design

Everything that did not depend on timing ran at once, beside the build. The tests of real processes followed, with the machine to themselves, and took 13.5 of CI's 22 to 25 minutes.

### The parts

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

### What changed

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

### What we left

Most of the rest is waiting, and more clusters at once would shorten it. But these tests hold nodes to limits such as 10 s for a claim, which [starved nodes have missed](../fixed-bugs/before-f27bd9e.md#tests-that-were-themselves-wrong).
A runner that overlaps test binaries would put the simulator's threads beside them in the same way. Two cluster tests watch for 120 s that no node stops, and shortening that would ease them.

We also read the scenarios, and the cluster tests that sleep or set a deadline, for races that a busy machine could lose. Three remained, and have [since been removed](../fixed-bugs/flaky-tests.md). Two cluster tests needed
a mint to be accepted before an expiry of 3 s and 5 s, and `validator-crash` needed one claim within half a second. A machine that stalled for that long would have failed them with no wrong answer.

## The first whole run

At c7e54636, on 32 cores with nothing else running, the build took 226 s and the queue of 2,085 tests 772 s. Two tests failed. One found a true fault in the OpenAPI document.

The other was `narrow_link`, whose slowest payment took 13.2 s against a limit of 10. It had taken 26.4 s in an earlier run, beside other work. Its scene used to run beside at most three others, and the queue had put it among thirty clusters.
On the quiet machine, sixteen plays of the same build took 2.3 to 7.4 s. So it now runs alone, with the same limit, which adds over two minutes.
We first wrote that the scene had run alone too. A second reader (a model) corrected that, and had its files put back on the disk.
We guess that waits for a processor hide the link's slowness, and have neither traced that nor tried deabbc1e on crowded cores.

## `reshard-faults` among sixteen scenarios

It passed at 35d986b3 and failed at 549b0e4e, which has the same server. All 702 violations were claims that passed 10 s, the longest at 12.7, just after a cut had healed.
Sixteen scenarios and the SDKs' tests shared the machine, and p99 was about 300 ms before the first fault, at 500 payments a second. A node lost its quorum of witnesses. Three others handed over their shards for slowness, and some shards then had no leader for 5 to 6 s.

[The rules for handovers have since been changed](losing-a-zone-of-teams.md#handovers-on-starved-machines), after runs on one core showed the same. We have not measured whether [haste](haste.md) or the newer scenarios add to the load.
Giving each scenario four places in the queue, and not two, would probably avoid it. A second reader (a model) judged that this eases the test and could hide a fault of the handovers, so we did not.

## On a machine where waking a thread costs more

On another machine of 32 virtual cores, whose host took up to 23% of their time, `clock-jump` alone used 158 s of CPU in 40 s, two fifths of it in the kernel. 1.2.0 used 149 s beside it. That is four cores, where the weights assumed one.

With sixteen scenarios at once, and builds beside them, sixteen scenarios failed in one run. Claims lasted minutes, and the workloads ran out of coins. In an earlier such run, the checker also reported rejections with no cause and coins that no payment had spent.
We traced three of those in the archive, and each coin had an accepted spender. The run had ended with thousands of payments in doubt, so the checker had not learned of them.

A scenario now has a weight of 4, so eight run at once. No test's limits, load or seed changed. The first 31 then passed, in 15 to 114 s each. The last release is built before the tests begin, and not beside them.

In each of the two crowded runs, one test of `wrong_archive` could not read some payments back within its 3 s. Six runs of each, half of them with 1.2.0's program, then read all. The cause is not traced.

**This reverses the decision above not to give scenarios more room,** and a second reader (a model) does not pass it as neutral: it eases the conditions on every machine, and could hide a fault of the handovers. We have not answered that.
Nor have we run sixteen at once on this machine with nothing beside them, or with 1.2.0. So the crowded runs' failures are filed as [an open bug](../open-bugs/late-on-busy-machines.md), and the weight should go back once they are traced.

That reader also asked for four checks to be tightened, which is still to do:

- `neither_a_node_that_missed_its_removal…` should demand a failing exit status.
- `two_lost_witnesses_are_abandoned_and_replaced` should repeat the removal only after the error that names the first witness.
- `read_what_outlived` should demand that it has found something.
- The symptom of `claim-behind-a-snapshot` is too broad.
