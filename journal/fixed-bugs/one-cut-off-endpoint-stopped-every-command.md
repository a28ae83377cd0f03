# One cut-off endpoint kept an operator from freezing, rotating and revoking

Subject: Operations

- **Found by:** an independent tester (a model), on real processes.
- **Outcome:** Fixed.
- **Test:** `commands_pass_over_a_node_that_is_cut_off`, `commands_go_on_from_a_node_that_is_cut_off_and_seems_ready`.
- **Cost:** While the directory is down, a command that needs it tries each endpoint before it fails. That takes 8 to 12 s for each, and none is begun after a minute.

## How it showed

The first of three endpoints was cut off from its peers. `freeze` tried for 60 s, and `proposal submit` for 30 s, always at that node. `credential revoke` failed there too.

## The cause

A command took the first endpoint that answered at all, even with a refusal, and each retry chose it again.

## The fix

Every command asks through `Endpoints`. It takes the first node that is ready, and goes on after silence or a refusal that may be that node's alone.
`credential issue` and `register` are refused if they are repeated, so their error names an earlier try that may have taken effect.

## What we decided against

- **Going on after every refusal that may pass.** `order_unfinished` takes 10 s at every node, and `status --restartable` would have passed if any one node said so.
- **Asking all endpoints at once.** A change would be made several times. Only the probe of readiness goes to all.
- **Readiness alone.** A node without tokens needs no lease, and stays ready while it is cut off.
