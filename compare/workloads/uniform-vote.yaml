# One payer pays one merchant. Both are drawn uniformly, and the merchant votes yes after 100 ms.
warmup: 1s
duration: 10s

size:
  shards: 4
  replicas: 3
  members: 16
  accounts: 1_000_000
  merchants: 200_000
  businesses: 1
  terminals: 0
  gateways: 64

payments:
  rate: 1_000
  by_gateway: 1
  merchant_skew: 0

voters:
  shares: [0, 1]
  think: {median: 100ms, sigma: 0, max: 100ms}
