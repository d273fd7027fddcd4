# The mix of peak.yaml, at a size for two cores.
# workloads/README.md explains the settings.
warmup: 2s
duration: 10s
gateway_pace: 2ms

size:
  shards: 2
  replicas: 3
  members: 4
  accounts: 100_000
  merchants: 1_000
  businesses: 1_000
  terminals: 500
  gateways: 4

payments:
  rate: 400
  arrivals: poisson
  by_gateway: 0.5
  by_payee: 0.3
  from_business: 0.1
  two_payers: 0.1
  with_fee: 0.5
  business_skew: 0.99
  merchant_skew: 0.99

voters:
  shares: [0.3, 0.6, 0.05, 0.05] # none, one, two, three
  think: {median: 50ms, sigma: 1, max: 2s}
  timeout: 10s

leases:
  payments: 0.02
  ttl: 5s
  wait_limit: 2s

pools:
  rate: 5
  count: 4
  slots: 8
  hold: {median: 50ms, sigma: 1, max: 2s}
  write: 0.1

reads:
  status: 20
  balance: 20

liars:
  terminals: 0.01
  lies: [vanish, stall, replay, contradict]
