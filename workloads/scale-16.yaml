# The mix of gateways.yaml on 16 shards, in steps of 6 s: 12, 15, 18, 21 thousand payments a second for each shard.
# Every size is in proportion to the shards, except that there is one fee account.
warmup: 6s
duration: 24s
gateway_pace: 5ms

size: {shards: 16, replicas: 3, members: 50, accounts: 4000000, merchants: 200000, businesses: 10000, terminals: 0, gateways: 320}

payments:
  rate:
    - {at: 0s, per_second: 192000}
    - {at: 6s, per_second: 192000}
    - {at: 6s, per_second: 240000}
    - {at: 12s, per_second: 240000}
    - {at: 12s, per_second: 288000}
    - {at: 18s, per_second: 288000}
    - {at: 18s, per_second: 336000}
    - {at: 24s, per_second: 336000}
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
pools: {rate: 960, count: 960, slots: 8, hold: {median: 50ms, sigma: 1, max: 2s}, write: 0.1}
reads: {status: 4000, balance: 4000}
liars: {gateways: 0.01, lies: [vanish, stall, replay, contradict]}
