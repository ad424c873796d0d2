# The cost of the control loop

The control loop shares a broker's cores, heap and disk with the data loops. Unless noted, figures are from six brokers of two cores
each on a 32-vCPU host whose hypervisor took up to five cores.

## Rolls and retention

On `main` at 250,000 records/s, applying commands was only 12% of the loop's time. The rest was mostly wakeups and system calls for
small requests.

| Per broker, one run each | Control loop | Raft journal thread |
|---|---|---|
| Before | 22.7% of a core, 1,590 wakeups/s | 8.6%, 1,580 wakeups/s |
| After rolls in shard order, the changes below, and others of the same period | 10.1%, 915 | 2.9%, 634 |

Each journal append extended the file, so each sync also committed ext4's journal. A scratch program wrote and synced 700 bytes 500 times, in three alternating runs:

| Method | Median latency (µs) | CPU (µs) | Bytes dirtied |
|---|---|---|---|
| Append | 310–331 | 120–137 | 4,800 |
| Overwrite zeros that were written in 256 KiB pieces | 183–202 | 62–75 | 81,000–263,000 |
| Overwrite zeros that were written in 4 KiB pieces: chosen | 186–214 | 65–83 | 4,800 |
| Direct overwrite | 170–215 | 55–86 | 4,096 |

Large writes create large page cache folios, and a small overwrite dirties a whole one. Direct I/O gained nothing more. The format is
unchanged. Snapshots, about one per second and broker on `main`, and journal rewrites still create and rename a file; recycling them was not built.

## Snapshots

| Option | Result |
|---|---|
| Encode in slices, and copy a topic before its first change | Needs a hook on every change, and a large topic still pauses the loop. Not built. |
| Copy the mutable objects, share the segment pages, and encode on a worker | Chosen. |

| CPU time, with 11 sealed segments per range | 12,000 ranges, 6 MiB | 120,000 ranges, 56 MiB |
|---|---|---|
| Encoding, formerly on the loop | 16–27 ms | 129–184 ms |
| Copying, now on the loop | 1.5–2.2 ms | 11–18 ms |
| Decoding, still on the loop of a member that receives a snapshot | 17–31 ms | 134–147 ms |

The file is written by the journal's worker, which delays that broker's Raft writes. All members used to reach the threshold at the same entry. Each
now has its own threshold, so that a quorum keeps committing. That gain was not measured.

## Throughput

During a burst of creations, the collector's threads took 41% of a core beside the loop's 49%. Twelve of a new topic's twenty objects
were ranges that held only a leader id. They are now array elements until their first change.

Thousands per second from `bin/metadata-benchmark`, with 100,000 topics of 12 ranges: the median and range from the fourth round on.

| Build | Creates | Lookups | Deletes | Commits of 12 offsets, last round |
|---|---|---|---|---|
| Before | 98 (83–112) | 188 | 98 | 57 |
| Ranges as array elements | 135 (125–152) | 251 | 147 | |
| A later build, with other compiler options | 108 (104–111) | 185 | 91 | 53 |
| That build on 9 brokers and 32 shards | 179 (151–188) | 287 | 158 | 76 |

Each row is one cluster, so it is unknown how much of the third row's loss is noise. On six brokers, the first round reaches only 19,000 to 24,000 creates/s on cold code.

## A burst of creations beside traffic

The figure is the append p99 of `main`, at 250,000 records/s, in the second in which 5,000 topics are created and written.

| Build | p99 in that second (ms) | Median of the five seconds before | All topics written (s) |
|---|---|---|---|
| Early, with a profiler attached in the second run | 71, 115 | 26, 12 | 0.72, 0.64 |
| With smoothing | 33, 37, 61, 64 | 22, 21, 19, 21 | 0.66–0.79 |
| Without smoothing, with the brokers' warm-up | 34, 30, 46, 45 | 17, 15, 13, 17 | 0.59–0.65 |

My guess was that rolls, for which appends wait, queued behind the burst on every control loop. Commit 8713d65 therefore spread a burst
over 500 ms while segments were rolling. Its first run looked like a threefold gain. In alternating runs on a build with the
[warm-up and compiler options](jvm-tuning.md), it gained nothing, so commit 254f560 removed it. The cause was more likely cold and deoptimized code.
The p99 still rises 2.0 to 3.6 times, which **misses** the target of 2.
