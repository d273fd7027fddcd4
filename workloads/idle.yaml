# No traffic at all, to show what a cluster costs at rest. The warm-up lets its leaders settle.
warmup: 10s
duration: 20s

size:
  shards: 16
  replicas: 3
  members: 1
  terminals: 1
