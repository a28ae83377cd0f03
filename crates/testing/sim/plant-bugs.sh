#!/usr/bin/env sh
# Shows that the simulator's checks can fail: plants each deliberate bug in turn, and names a seed that catches it.
# It builds in a folder of its own, so that no binary in target/release ever holds such a bug.
set -eu
cd "$(dirname "$0")/../../.."
cargo test --release --target-dir target/planted -p tollgate-sim -p tollgate-ledger --features planted --test claims every_shortcut -- --nocapture
exec cargo test --release --target-dir target/planted -p tollgate-sim -p tollgate-ledger --features planted --test planted -- --nocapture
