# Regenerate with: go generate ./proto
version: v2
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: proto
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-grpc]
    out: proto
    opt: paths=source_relative
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-openapiv2]
    out: proto/tollgate/v1
    # The Connect stream has no JSON form, and operators have the command line.
    types: [tollgate.v1.Clearing, tollgate.v1.Problem]
    exclude_types: [tollgate.v1.Clearing.Connect]
    opt:
      - openapi_configuration=proto/openapi.yaml
      - generate_unbound_methods=true
      - json_names_for_fields=false
      - openapi_naming_strategy=simple
      - simple_operation_ids=true
      - preserve_rpc_order=true
      - disable_default_errors=true
      - allow_merge=true
      - merge_file_name=clearing
