# The reference workload: a national network at its peak.
# workloads/README.md explains the settings.
warmup: 5s
duration: 60s
gateway_pace: 2ms
standby: true

size:
  shards: 16
  replicas: 3
  members: 50
  accounts: 20_000_000
  merchants: 200_000
  businesses: 10_000
  terminals: 250_000
  gateways: 50

payments:
  rate: 40_000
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
  rate: 500
  count: 100
  slots: 8
  hold: {median: 50ms, sigma: 1, max: 2s}
  write: 0.1

reads:
  status: 2_000
  balance: 2_000

liars:
  terminals: 0.01
  lies: [vanish, stall, replay, contradict]
