# The mix of peak.yaml, carried wholly by gateways that batch.
# workloads/README.md explains the settings.
warmup: 5s
duration: 30s
gateway_pace: 5ms

size:
  shards: 16
  replicas: 3
  members: 50
  accounts: 20_000_000
  merchants: 200_000
  businesses: 10_000
  terminals: 0
  gateways: 300

payments:
  rate: 150_000
  arrivals: poisson
  by_gateway: 1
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
  rate: 1_875
  count: 1_000
  slots: 8
  hold: {median: 50ms, sigma: 1, max: 2s}
  write: 0.1

reads:
  status: 7_500
  balance: 7_500

liars:
  gateways: 0.01
  lies: [vanish, stall, replay, contradict]
