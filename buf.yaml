version: v2
modules:
  - path: proto
breaking:
  # proto/released.binpb is what `buf build --exclude-source-info` made of the last release.
  use: [WIRE_JSON, RPC_NO_DELETE, SERVICE_NO_DELETE]
lint:
  use: [STANDARD]
  except:
    # Clearing and Operator read well in paths and in generated clients, and a suffix would add nothing.
    - SERVICE_SUFFIX
    # Calls about one thing answer with that thing: Pay, Vote, Cancel and Status all return a Payment.
    # A client then has one type to handle, however it learns of an outcome.
    - RPC_RESPONSE_STANDARD_NAME
    - RPC_REQUEST_RESPONSE_UNIQUE
  ignore_only:
    # Connect streams batches of every other call's requests, and ClientBatch says so.
    RPC_REQUEST_STANDARD_NAME: [proto/tollgate/v1/clearing.proto]
