"""Plays each scene, which must show its bug. A scene exits 1 if it does, 0 if not, and 2 if it could not be set."""

import subprocess
import sys
from pathlib import Path

import pytest
from known_bug import known_bug

# A bug that shows once is open, and some scenes depend on timing.
TRIES = 4
MOST_SECONDS = 400
SHOWN = "the scene shows that"


def play(scene):
    script, *words = scene.split()
    command = ["timeout", "--kill-after=20", str(MOST_SECONDS), sys.executable]
    for _ in range(TRIES):
        played = subprocess.run(
            [*command, Path(__file__).with_name(f"{script}.py"), *words],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            check=False,
        )
        print(played.stdout, played.stderr)
        assert "BUG:" not in played.stdout, SHOWN + played.stdout.partition("BUG:")[2]
    if played.returncode:
        pytest.fail(f"the scene could not be set, and exited {played.returncode}")


def test_newest_disks_after_a_backup():
    with known_bug("newest-disks-after-a-backup", SHOWN):
        play("newest_disks_after_a_backup")


def test_node_with_a_bad_link_keeps_leading():
    with known_bug("node-with-a-bad-link-keeps-leading", SHOWN):
        play("narrow_node_keeps_leading")


def test_follower_reads_back_first():
    with known_bug("follower-reads-back-first", SHOWN):
        play("follower_reads_back_first")
