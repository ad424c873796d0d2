# A `read_committed` librdkafka reader stayed behind on a compacted range

**Status:** not reproduced.

**Found by:** the model-run check of transactions, once, for over 45 s.

**Attempt:** Three librdkafka 2.0.2 producers committed and aborted at random on two compacted ranges with segments of 4 KiB or 1 s, while each broker was killed once. Six readers followed the tail, started late,
read slowly, fetched 300 bytes at a time, or named a rack. After 37,000 offsets per range, all had the last committed record within 5 s, and none had an aborted one.

By reading, a fetch continues past empty batches until it has a record or reaches the last stable offset, and a marker at a range's end survives compaction. Nothing was changed.
