# A load machine called `not_found` wrong for mints that nobody had imported yet

Subject: Testing

- **Outcome:** Fixed. The fault was the benchmark's, and the cluster's answers were right.
- **Test:** `a_load_machine_asks_only_about_the_mints_that_it_imported` and `a_load_machine_waits_for_the_other_parts_import`.
- **Cost:** A part fails if another's import has not ended by `--start-at`.

## How it showed

An overloaded run on 63 machines counted 14 answers `not_found` for starting mints. One load machine's import had ended about a second after the others began. Two of the mints were looked up later, and were accepted.

## The cause

A twentieth of the status queries asked for a random mint of the whole stock, and took it as acked. But a machine imports only its own part.

With deabbc1e on three nodes at 1,000 a second, and part 2 of 2 imported three seconds late, part 1 counted 33 such answers. The 20 that it printed were all accepted afterwards.
It also spent coins of the missing mints, so its p99 was 3.6 s. The run on 63 machines kept only the count and a few IDs, so we cannot show that all 14 were of the late part.

## The fix

A machine asks only about the mints of its own part. Before it begins, it waits for the last eight mints of every part.
