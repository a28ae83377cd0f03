# `up` overwrote a plan, disturbed a running cluster, and named only one node

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `up_does_not_overwrite_a_plan`, `a_second_up_leaves_the_first_alone`, `the_advice_of_up_outlasts_its_first_node`.
- **Cost:** None.

## How it showed

`up` replaced a `cluster.toml` that was in its folder. A second `up`, which its help seemed to invite, deleted the running nodes' `ready` files and then failed on their ports.
With the first node killed, every command that followed its advice found no cluster.

## The cause

It looked at nothing in its folder but its own `local.json`, took no lock, and advised one endpoint.

## The fix

It refuses a folder with another plan, locks the folder while it runs, and advises all endpoints. A command with no endpoints at all still tries only port 7400.

## Changed tests

`test_the_guide` now sets all three endpoints, as `up` advises.

## Review

An independent reviewer read the change, and found nothing. `test_the_guide` runs the same examples, with the endpoints that `up` now advises.
