# With many shards and a slow store, no old record could be read

Subject: The archive

- **Outcome:** Fixed.
- **Test:** `the_first_look_up_among_a_thousand_streams_takes_a_few_requests`.
- **Cost:** None.

## How it showed

With 240 shards and 100 ms for each read, 20 of 20 look-ups of a record failed, with no alarm.

## The cause

The first look-up read the origin of every stream. It ran out of time and kept none of them, so the next one began again.

## The fix

Origins are read from the ID's own prefix downwards, only until one fits, and each batch is cached at once. Among 1,024 streams the first look-up took 13.1 s, and now takes under 0.8 s.

## Review

An independent reviewer read the search for origins. It can at worst miss a payment, which is answered as unavailable, since the row's ID is compared.
