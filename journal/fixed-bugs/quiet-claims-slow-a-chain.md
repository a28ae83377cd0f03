# Quiet Claims slowed a sweep chain by a third

Subject: Speed

- **Outcome:** Fixed. A slot that has had a long chain gets no quiet Claims. The chain made 49,547 of 50,000 links a second, where it had made 33,023. The EPYCs on which it showed have not been measured again.
- **Test:** `a_link_that_overtakes_its_parent_asks_for_its_grant_but_other_payments_stay_quiet`. No test checks the rate.
- **Cost:** A lane remembers up to 32 such slots, of 65,536. Their payments get a reply to each Claim, as in deabbc1e.

## How it showed

[On machines without IFMA](../decisions/hard-cases-on-one-machine.md#the-chain-had-become-slower), `sweep-chain` made 30,000 to 36,000 links a second, where deabbc1e made 49,457. No answer was wrong.

## The cause

Signature threads work side by side, so one batch of a stream can overtake another. Its first link then reaches the validator before its parent, passes for an ordinary payment, and is offered with [quiet Claims](../decisions/whole-batches.md#in-detail-quiet-writes).
A child's Commit waits at the validator until its parent's grants are heard. Those of a quiet Claim are not, so the rest of the batch waited until that link was accepted. Each such batch thus added a write to the chain's path.

We found this by reading, and did not count the overtakings. With IFMA there are fewer threads and each is quicker, which would explain why it did not show there.

## The fix

If a Commit has to wait while 16 payments hold up children, the validator notes its slot. Later Claims for that slot's payments are not quiet. No message changes.

Each row is one run of `sweep-chain --capacity 100000` for 4 to 6 s, with 50,000 links offered a second. They had 26 cores of a shared Xeon with IFMA, and files in memory. `fallback` means `--set signature_backend=fallback --set cores=5`.

| nodes | verifier | links a second | their p99, ms | the others' p99, ms |
| --- | --- | --- | --- | --- |
| before the fix | IFMA | 49,762 | 52 | 37 |
| before the fix | `fallback` | **33,023** | 2,044 | 40 |
| the same, with one signature thread, on 13 cores | `fallback` | 33,284 | 1,988 | 41 |
| deabbc1e, on 13 cores | `fallback` | 47,170 | 289 | 54 |
| after the fix | `fallback` | 49,547 | 51 | 40 |
| the same again | `fallback` | 49,545 | 54 | 41 |

## A wrong guess

We thought that one thread checked all of a stream's signatures. In the second row, the busiest signature threads were each under a fifth busy. The third row has the same rate by chance: there the one thread was full.
