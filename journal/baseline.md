# The baseline

commit: 59d39b57bb6018bb9a9607e11c1481dc604ce84c

Later versions are measured against this commit, which has the tag `baseline`. It collapsed under 20,000 payments a second on a busy machine, so the mix is one that it can carry:

```
tollgate bench workloads/peak.yaml --terminals 20000 --accounts 2000000 --rate 10000 --duration 10s --parts 4 --json
```

It ran in turn with 0369a03, with 48 servers and the load on one 32-core virtual machine. No run had a violation, and every clean payment committed.

| | p50 ms | p99 ms | Server µs a commit | Server cores | Core-seconds lost to the host |
|---|---|---|---|---|---|
| Baseline | 51.0 | 103.6 | 2,274 | 22.5 | 33.4 |
| 0369a03 | 18.1 | 46.9 | 1,117 | 11.0 | 2.5 |
| Baseline | 45.1 | 84.0 | 2,263 | 22.5 | 19.1 |
| 0369a03 | 17.6 | 48.2 | 1,003 | 9.9 | 0.5 |
| Baseline | 40.4 | 78.7 | 2,326 | 23.0 | 1.4 |
| 0369a03 | 17.2 | 50.0 | 1,018 | 10.1 | 0.3 |

By the medians, a commit now takes 0.45 of the processor time, and the p99 is 0.57 of what it was. [Performance](../docs/performance.md) has the other runs.
