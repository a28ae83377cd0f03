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
    container: rust:1.95.0-bookworm
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-go@v5
        with: { go-version-file: sdk/go/go.mod, cache: false }
      - uses: actions/setup-node@v4
        with: { node-version: 20 }
      - run: .ci/run
      - run: cargo deny check advisories
