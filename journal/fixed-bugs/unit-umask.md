# Under the systemd unit, nothing was archived to a shared directory

Subject: Operations

- **Outcome:** Fixed.
- **Test:** `under_the_units_umask_other_users_of_the_group_can_use_the_archive`, in the cluster's tests.
- **Cost:** The group `tollgate` needs the same number on every machine.

## How it showed

With the unit's umask and a user whose number differed between machines, every node said that it could not tell whether it shares its archive.

## The cause

`UMask=0077` made each node's files unreadable for the others.

## The fix

The umask is 0007, and the deployment guide creates the group with a fixed number. The state directory stays closed to the group.

## Review

An independent reviewer followed the deployment guide with two stores. It and the unit spoke of one path only, so the mirror stayed unwritable and no spool was ever emptied.
Both now cover every store. With the group's rights on both, three nodes under three users and the unit's umask emptied their spools. The unit's paths now begin with `-`,
since systemd otherwise does not start a node while a store's path is missing. That was not run under systemd.

A second independent reviewer read the unit and the guide, and ran neither. Both name every store.
