# Regenerate with: go generate ./proto
version: v2
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: proto
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-grpc]
    out: proto
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: proto
    opt:
      - paths=source_relative
      - features=marshal+unmarshal+size+pool
      - pool=github.com/tollgate-clearing/tollgate/proto/tollgate/v1.ClientBatch
      - pool=github.com/tollgate-clearing/tollgate/proto/tollgate/v1.Request
      - pool=github.com/tollgate-clearing/tollgate/proto/tollgate/v1.PayRequest
      - pool=github.com/tollgate-clearing/tollgate/proto/tollgate/v1.VoteRequest
      - pool=github.com/tollgate-clearing/tollgate/proto/tollgate/v1.StatusRequest
      - pool=github.com/tollgate-clearing/tollgate/proto/tollgate/v1.PaymentId
      - pool=github.com/tollgate-clearing/tollgate/proto/tollgate/v1.Terms
      - pool=github.com/tollgate-clearing/tollgate/proto/tollgate/v1.Leg
      - pool=github.com/tollgate-clearing/tollgate/proto/tollgate/v1.Terminal
