# Takes about 15 s.
# May not show: it depends on what the seeds do in this build.
"""Plays the simulator's attack `slow-leader` with 60 seeds. The control plays the eight that the Rust tests play."""

import subprocess
import sys

from labs import BIN

seeds = "0..8" if "control" in sys.argv else "0..60"
done = subprocess.run(
    [BIN + "-sim", "--attack", "slow-leader", "--seeds", seeds], capture_output=True, text=True, check=False
)
print(done.stdout[-600:], done.stderr)
if "though its messages and syncs need only" in done.stdout + done.stderr:
    print("BUG: a payment is slower than the attack allows")
    sys.exit(1)
sys.exit(2 if done.returncode else 0)
