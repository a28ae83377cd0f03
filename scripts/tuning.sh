#!/usr/bin/env bash
# Profile-guided optimisation, for build-tuned and many-seeds to source.
# It needs llvm-profdata of rustc's version: run `rustup component add llvm-tools`, or name one in LLVM_PROFDATA.

host=$(rustc --print host-tuple)
profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata}
"$profdata" --version >/dev/null
counts=$(mktemp -d)
trap 'rm -rf "$counts"' EXIT

# Naming the target keeps the flags away from build scripts.
build() { RUSTFLAGS="${RUSTFLAGS:-} $2" cargo build --locked --profile dist --package "$1" --target "$host"; }

# build_tuned PACKAGE TRAINING builds $program so that it counts its branches, runs TRAINING, and builds it again for those counts.
build_tuned() {
    program=${CARGO_TARGET_DIR:-target}/$host/dist/$1
    build "$1" "-Cprofile-generate=$counts/raw"
    "$2"
    "$profdata" merge --output "$counts/all.profdata" "$counts/raw"
    build "$1" "-Cprofile-use=$counts/all.profdata"
    echo "Built $program" >&2
}
