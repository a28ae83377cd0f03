# Baseline

**0bcd02d** is the first commit that takes a signed payment to a durable answer on a real sharded cluster and
runs `bench`. Later versions are measured against it.

```sh
tollgate bench --workload retail --nodes 6 --coins 20000000 --rate 50000 --seconds 30
```

The machine has 32 cores (Xeon, Emerald Rapids, with IFMA). **It was busy:** builds and tests kept its load
average between 100 and 190, so the cluster got about three cores. Measure this commit again beside any
version that you compare with it.

| accepted/s | p50 | p99 | CPU a payment | reference check | memory a coin | import | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40,164 | 2.0 s | 17.8 s | 70 µs | 54 µs | 172 B | 93 s | 0 |
