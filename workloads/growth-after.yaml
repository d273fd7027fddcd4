# The mix of gateways.yaml, rising until 12 machines with 8 shards are full. Run it after they are doubled.
warmup: 6s
duration: 30s
gateway_pace: 5ms

size: {shards: 8, replicas: 3, members: 50, accounts: 1000000, merchants: 50000, businesses: 2500, terminals: 0, gateways: 100}

payments:
  rate: [{at: 0s, per_second: 100000}, {at: 30s, per_second: 340000}]
  arrivals: poisson
  by_gateway: 1
  by_payee: 0.3
  from_business: 0.1
  two_payers: 0.1
  with_fee: 0.5
  business_skew: 0.99
  merchant_skew: 0.99

voters:
  shares: [0.3, 0.6, 0.05, 0.05]
  think: {median: 50ms, sigma: 1, max: 2s}
  timeout: 10s

leases: {payments: 0.02, ttl: 5s, wait_limit: 2s}
pools: {rate: 240, count: 240, slots: 8, hold: {median: 50ms, sigma: 1, max: 2s}, write: 0.1}
reads: {status: 1000, balance: 1000}
liars: {gateways: 0.01, lies: [vanish, stall, replay, contradict]}
