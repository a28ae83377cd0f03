# Many quiet groups make the log tens of times larger than its entries

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `many_quiet_groups_pin_few_files`, in the storage's tests.
- **Cost:** While a file is being emptied, a write may copy as many more bytes as its outline has.

## The cause

Each write has the whole outline, but copied only 32 entries forward beyond its own number. With a thousand groups the files that it filled were as sparse as those that it emptied, so the copying never ended and the log grew with each small entry.
Half a file of entries took 25 files, where `MAX_SPREAD` allows four and the free ones.

## The fix

The outline counts towards what the next write may copy, so a new file is about half live.
