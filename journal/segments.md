# Segments and the archive

**The problem.** Sealed history must still give a payment's outcome, an account's statement and a member's feed, from a local file or by ranged reads from an
object store. A shard will have tens of thousands of segments. Analysts also want to query them with their own tools, which suggests Parquet as the format itself.

**What was built.** Both kinds, with the same rows, hash and indexes. One is a sorted table, using Pebble's `sstable`. The other is four Parquet files,
using parquet-go: a Parquet file has one sort order, so each index needs its own. It was tried with small pages for look-ups, and with the usual large ones.
It was spared 128-bit balances, and a payment stayed one opaque column, although nobody could have queried that.

The rows are 200 seconds of one shard of `peak.yaml`: 500,000 payments and 1.3 million postings, before ids carried a time. The figures are medians of five rounds in which
the kinds took turns. The machine was busy, with a load of 20 to 40 on 32 cores, so times are CPU time, with the files in the page cache.
Most rounds were within a third of the median. In brackets is the number of reads, each of which would be a request to an object store.

| | Sorted table, Snappy | Parquet, 8 KB pages, Snappy | Parquet, 256 KB pages, zstd |
|---|---|---|---|
| Bytes a payment, with its postings and indexes | 223 | 211 | 175 |
| Writing a row | 0.73 µs | 1.02 µs | 1.45 µs |
| Opening | 12 µs (1) | 6,476 µs (20) | 589 µs (20) |
| Memory while open | 0.6 KB | 3,546 KB | 334 KB |
| A payment by key | 17 µs (3) | 48 µs (2) | 524 µs (4) |
| A posting by number | 17 µs (3) | 122 µs (12) | 1,454 µs (20) |
| An account at a time | 31 µs (6) | 139 µs (14) | 1,754 µs (24) |
| 200 postings of one member in 50 | 1,045 µs (14) | 1,507 µs (121) | 3,103 µs (31) |

The Parquet kind and the program that timed both are in 00b8cfa, under `internal/node/history/segment/rival`.

**The choice** is the sorted table. Parquet reads a page of every column to make one row, and the small pages that make this bearable need an index
of megabytes in memory. It also has no checksum on its footer or page index, where damage could make a payment seem absent, and so expired.

Parquet remains as an export, in `ops/export`, with a column for each field. DuckDB sums its postings to every balance in a test.

Three runs each of the package's benchmarks settled the compression. With none, a payment takes 327 bytes, and with zstd 191, but then writing a row takes over 1 µs.
Blocks of 16 KB save 4% and double the cost of a look-up. With the time in each id, a payment now takes 233 bytes.

**What we guessed wrong.** We expected columns to be far smaller. As a segment they saved 5% to 21%. The export, which has no indexes and takes payments apart, has 129 bytes a payment.
And Pebble's checksums are not quite enough: the table format that we use has none on its footer, so the segment's trailer covers that.

**The archive** uses minio-go, which brings no cloud's SDK with it, as gocloud.dev does for S3. A folder needs no library.
The tests start gofakes3, behind a handler that makes it down, slow, full or corrupt. SeaweedFS does build, but it took two minutes and over 400 modules,
which is too much for `go test ./...`. The tests that need no faults passed against it once, with signatures checked:
`go test ./internal/server/archive -run EveryPlace -place ADDRESS` runs them against any store.
