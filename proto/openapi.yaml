# What tollgate/v1/clearing.swagger.json says beyond the proto files.
openapiOptions:
  file:
    - file: tollgate/v1/types.proto # the first, whose options the merged file takes
      option:
        info:
          title: Tollgate
          version: v1
          description: >-
            The calls that terminals make, as JSON over HTTP/1.1. Connect with TLS 1.3 and the terminal's certificate,
            which says who calls. A field that is zero, false or empty is left out of an answer. See docs/api.md.
        schemes: [HTTPS]
        responses:
          default:
            description: The call has no result. The fate says whether it may have had effect.
            schema:
              jsonSchema:
                ref: .tollgate.v1.Problem
