# Every payment credits the one merchant.
warmup: 5s
duration: 30s
gateway_pace: 5ms

size:
  shards: 16
  replicas: 3
  members: 50
  accounts: 2_000_000
  merchants: 1
  businesses: 1
  terminals: 0
  gateways: 300

payments:
  rate: 40_000
  by_gateway: 1
  by_payee: 0.3
  two_payers: 0.1

voters:
  shares: [0.3, 0.6, 0.05, 0.05]
  think: {median: 50ms, sigma: 1, max: 2s}
