#!/usr/bin/env sh
# Shows that the simulator's checks can fail: plants each deliberate bug in turn, and names a seed that catches it.
# It builds in a folder of its own, so that no binary in target/release ever holds such a bug. With --no-run it only builds.
set -eu
cd "$(dirname "$0")/../../.."
planted() { cargo test --release --target-dir target/planted -p tollgate-sim -p tollgate-ledger --features planted "$@"; }

# The tests start these others, which would otherwise be built one after another.
planted --no-run --test planted --test claims --test witnessed --test shard
[ "${1:-}" != --no-run ] || exit 0
planted --test claims every_shortcut -- --nocapture
planted --test planted -- --nocapture
