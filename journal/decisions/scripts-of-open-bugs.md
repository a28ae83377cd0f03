# Keeping the testers' scripts as the tests of open bugs

Subject: Testing

- **Decision:** each open bug that a tester showed keeps its script, in `tests/open-bugs`. One that depends on timing is marked, and cannot fail a run.
- **Status:** stands.
- **Key figure:** of 60 scripts, 17 can fail a run. Each of those showed its bug at the first try in every run, of which there were three or more.
- **What lost:** writing each anew in the project's harnesses, and demanding that every script shows its bug.

## The problem

The known issues left out most open bugs, and most had no test. A test that fails by chance blocks everybody's work, and many of these bugs show only at certain speeds.

## The options

Writing 60 tests anew would have taken the time of the fixes, and each would be rewritten with its fix anyway.

Demanding every bug was tried on crowded cores. Ten scripts missed in the first run, one of them by a slip of ours. Five still had not shown at the end, since the machine could not make their load:
`sweep-chain-is-cut`, `catching-up-passes-the-memory-limit`, `snapshot-passes-the-memory-limit`, `idle-readers-delay-the-feed` and `large-transfer-loses-every-race`. Their testers had shown each on quieter cores.

So a marked script proves nothing when it misses, and a fix of its bug goes unnoticed unless somebody reads the output. That is the price.

## A wrong guess

We took the changelog to mean that nodes no longer read old files at all. A script for that found the damaged file repaired at once, by the nodes' own slow walk. [The entry](../open-bugs/only-the-exporter-checks-old-files.md) now says only that there is no deadline.
