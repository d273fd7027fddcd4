# One payment at a time on an idle cluster. They are 50 ms apart, so that each
# finds nothing to be batched with. Three in four cross shards.
warmup: 1s
duration: 20s

size:
  shards: 4
  replicas: 3
  members: 4
  accounts: 10_000
  merchants: 1_000
  terminals: 12

payments:
  rate: 20
  arrivals: even
