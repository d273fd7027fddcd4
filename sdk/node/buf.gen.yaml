# Regenerate with: npm run generate
version: v2
inputs:
  - directory: proto
    paths: [proto/tollgate/v1/clearing.proto, proto/tollgate/v1/types.proto]
plugins:
  - local: sdk/node/node_modules/.bin/protoc-gen-es
    out: sdk/node/src/gen
    opt: [target=ts, import_extension=js]
