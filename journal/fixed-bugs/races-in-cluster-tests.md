# Some cluster tests could lose a race

Subject: Testing

- **Outcome:** Fixed.
- **Test:** the tests themselves, named below.
- **Cost:** Three tests take about 5 s longer.

## How it showed

We ran all the cluster tests again and again, 32 at a time, on a machine that was far busier than CI's. Four of them lost a race, once each. Reading suggested two more.

## The causes

**`since_now_gives_every_later_payment_to_a_reader_whose_clock_is_ahead`** was given some earlier payments too, in 2 of 95 further runs. No later payment was missing.
[The feed's guide](../../docs/feed.md) allows that of a replica that lags, and the test took a passed audit to mean that none did. But an audit compares what replicas have applied. The feed gives
only what is released, and a follower hears of that after the client. In all three failures, the extra payments were of shards that had begun with their leaders on other nodes than the reader's.

**`a_running_cluster_writes_its_lost_marks_again_and_waits_for_those_of_a_node_that_is_down`** spent a coin a second time after an accepted loss. That was [the system's fault](handover-undoes-acked-payments.md), and is fixed there.
At first we made the test wait until the danger had passed. That only hid the fault, so we undid it.

The same test also had a race of its own, which it lost in 11 of 912 runs on six overloaded cores. A node that was comparing the stores had read the marks just before the test removed them, and rightly put them back, so no shard had to wait.
In the seven failures that we examined, both stores had a file that was such a copy.

**`a_token_that_was_lost_with_a_move_of_the_directory_is_void_or_can_be_revoked`** found that the lost token worked, some 30 ms after the validator had heard of a revocation. The test took that news to mean that the voter
no longer confirmed the validator's view. But two tasks ask the voter once a second, and only one of them ends a confirmation. If the voter's view changes between their calls, the confirmation lasts for one more second,
which is well within its lease. We have that order of events from the times in the log and from reading. We did not reproduce it.

**`a_node_on_a_copy_keeps_its_alarm_when_another_node_goes_down`** failed if any alarm of that node ended. The node had led two shards when its peer was killed, and had rightly raised `answers_held`
until it handed them over. Its alarm about the copy stood.

**`a_cluster_that_is_restored_without_its_archive_takes_no_vouch_from_a_revoked_admin`** repeated a revocation until it succeeded. We feared that if one took effect without an answer, every later one would say `not_found`. The review found that this cannot happen.

**`prepare_machines`**, which four tests use, wrote a script from the tests' own process. A child of another test can inherit the open file for a moment, and Linux then refuses to run it. We did not see this happen.

## Changed tests

No limit or fault changed, and only one assertion did.

| test | what it does now |
| --- | --- |
| `since_now_…` | After the audit, it waits until every replica has applied an entry that was made after the acks. The message that brought that entry told of the release. |
| `a_reader_at_the_present_has_no_complete_time_until_it_has_left_out_all_that_it_will`, which had the same race | The same. Its nodes also archive only once an hour, so that the history still takes several batches after that wait. |
| `a_running_cluster_writes_…` | While it waits for the alarm, it removes the dead node's marks again if they are back. |
| `a_token_that_was_lost_…` | It waits until the validator says that it is not confirmed, and then requires the same at the first try. |
| `a_cluster_that_is_restored_…` | Its set-up also takes `not_found`, as a test beside it did. It still waits until the archive lists the revocation. |
| `a_node_on_a_copy_…` | It looks for the end of that one alarm, and not of any. It still forbids the false alarm about a lost file. |
| those that run a script | Another process writes the script, as two of them already had it. |

## What we left

`with_no_archive_and_no_disk_payments_are_refused_and_none_is_lost` sends each of its wide payments once, and requires an ack. At a load of about 600 on 23 cores, while starved leaders were handing over, one was answered `overloaded`.
That is a true answer, and the test is unchanged.

## Review

An independent reviewer judged each change by reading, except that of `a_running_cluster_writes_…`.

| test | was it wrong? | is it as strict? |
| --- | --- | --- |
| `since_now_…` and `a_reader_at_the_present_…` | Yes. They forbade what the feed's guide allows of a replica that lags. | Yes. They still forbid any earlier payment and require every later one. The second no longer meets a history that is archived by chance, but it always gets the several batches that it is about. |
| `a_token_that_was_lost_…` | Yes. A confirmation may stand for its lease of 5 s, and the test allowed it no time. | Not alone. It still fails if the confirmation never ends, but it would pass if only the lease ended it. A limit on the time could fail by chance, so the reviewer added `a_voter_that_disputes_the_tokens_ends_its_confirmation_before_the_lease_does`, in `node`. |
| `a_cluster_that_is_restored_…` | No. The directory remembers the last token that was revoked under each name, so a repeated revocation succeeds. | Yes. The change is harmless, since the test goes on only once both stores list the revocation. |
| `a_node_on_a_copy_…` | Yes. The log of the failure shows the end of `answers_held`, which is another alarm. | Yes. The alarm about the copy is of the kind that it now looks for, and the log names kinds in that form. It also still asks the node for that alarm. |
| those that run a script | Yes, in their set-up. | Yes. The scripts and the assertions are the same. |

A second reviewer judged `a_running_cluster_writes_…`. Its only remaining change is the repeated removal of the marks. The test was wrong without it: marks that a comparison has put back are not lost, and a shard need not wait for them.
Its limits, workload and assertions are the same, and the second half has its first timing. The repeated removal would hide a comparison that made up marks which no store has, but the test met a comparison only by chance.
`marks_that_every_store_has_lost_stay_missing_until_their_node_replaces_them`, in `archive`, forbids that in every run. So the two together are as strict.

**That test can still meet [the open bug of replays](replay-undoes-acked-payments.md).** The node that it kills must lead a shard with a payment that is neither archived nor noted as released. Then the other survivor must win the era's election,
or the era's first leader must lose the lead early in its replay. Those take a process, disk or store that stalls for about as long as an election timeout. Such a failure is a true wrong answer, so the test must not avoid it. It passed 96 runs of 96, 12 at a time, with its files in memory.
