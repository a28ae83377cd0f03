# The exporter never finished if an upload took over 30 s

Subject: Restores and audits

- **Outcome:** Fixed.
- **Test:** `a_file_of_coins_gets_through_a_slow_link_although_each_try_has_a_new_name`
- **Cost:** None.

## How it showed

An independent tester of what we assume of stores (a model) gave it a link on which its files needed 45 s. It made 20 uploads, and no manifest.

## The cause

A time limit doubles for each name, and each try draws a new name.

## The fix

The limit goes by the name without its random part. Files of tails, whose limit never grew at all, now double it too.
