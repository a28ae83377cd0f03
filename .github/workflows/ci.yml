name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

jobs:
  check:
    runs-on: ubuntu-latest
    # .ci/run expects root on Debian, with rustup. Keep this version equal to that in rust-toolchain.toml.
    container:
      image: rust:1.95.0-bookworm
      # Some tests make network namespaces, and most keep their files in /dev/shm.
      options: --cap-add SYS_ADMIN --cap-add NET_ADMIN --tmpfs /dev/shm:exec,size=10g
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
        # The test of upgrades builds the last release.
        with: { fetch-depth: 0 }
      - uses: actions/setup-go@v5
        with: { go-version-file: sdk/go/go.mod, cache: false }
      - uses: actions/setup-node@v4
        with: { node-version: 20 }
      - run: .ci/dependencies advisories
      - run: .ci/run
      - uses: actions/upload-artifact@v4
        if: always()
        with: { name: test-times, path: target/nextest/default/junit.xml }
