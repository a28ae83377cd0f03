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
      - run: .ci/run
      - run: cargo deny check advisories
