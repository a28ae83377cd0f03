# For sdk/generate, which runs in sdk/go.
version: v2
inputs:
  - directory: ../../crates/protocol/proto
    paths: [../../crates/protocol/proto/tollgate/v1/feed.proto]
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go]
    out: .
    opt: module=tollgate.example/tollgate
  - local: protoc-gen-es
    out: ../typescript/src/gen
    opt: [target=ts, import_extension=js]
