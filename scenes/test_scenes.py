"""Plays each scene, which must show its bug while that is open. A scene exits 1 if it does, 0 if not, and 2 if it could not be set."""

import subprocess
import sys
from pathlib import Path

import pytest
from known_bug import known_bug

# A bug that shows once is open, and some scenes depend on timing.
TRIES = 4
MOST_SECONDS = 400
SHOWN = "the scene shows that"


def play(scene: str, *, is_fixed: bool = False) -> None:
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
        if is_fixed and played.returncode:
            break
    if played.returncode:
        pytest.fail(f"the scene could not be set, and exited {played.returncode}")


def test_newest_disks_after_a_backup():
    with known_bug("newest-disks-after-a-backup", SHOWN):
        play("newest_disks_after_a_backup")


def test_clock_step_refuses_statuses():
    with known_bug("clock-step-refuses-statuses", SHOWN):
        play("clock_step_refuses_statuses")


def test_a_node_with_a_narrow_link_gives_way() -> None:
    """This bug is fixed. Its scene stays, since no other harness narrows all of one node's links."""
    play("narrow_node_keeps_leading", is_fixed=True)


def test_new_payments_do_not_wait_for_a_followers_read_back() -> None:
    """This bug is fixed. Its scene stays, since it measures the delay on real processes."""
    play("follower_reads_back_first", is_fixed=True)
