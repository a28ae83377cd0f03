# Setting data aside deleted what had been set aside before

Subject: Disks and memory

- **Outcome:** Fixed.
- **Test:** `data_that_is_set_aside_survives_any_interruptions_and_any_later_setting_aside`.
- **Cost:** Such folders take disk until an operator deletes them.

## How it showed

An independent reviewer killed a node while it moved damaged data into `set-aside`. The next start deleted the half that had been moved, with the log and the history. Setting aside a second time
deleted all of the first.

## The cause

`set_aside` began by emptying its folder. A start also looked for the node's identity before it looked for the marker, so a half-moved directory could pass for an empty one.

## The fix

Files are moved into `set-aside-unfinished`, which any later attempt goes on filling. It is then renamed to the first free name of `set-aside`, `set-aside-2` and so on, and the marker goes last. Nothing is
moved onto a name that exists. A start looks for the marker before anything else.

## Review

An independent reviewer read each step against a crash, and found nothing in this fix. [Dropping one replica](damage-costs-every-replica.md#review) did delete some data, and no longer does.
