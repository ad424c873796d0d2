# Threads: loops that share nothing

## Problem

A broker must scale from one core to many, and its protocol code must run deterministically in a simulator. The mean range gets
69 records/s, so nearly every batch is one record, and anything that is paid per batch (a lock, a queue between threads) counts.

## Options

These were compared by reasoning before any code existed; only the chosen one was built.

| Option | Per batch | Drawback |
|---|---|---|
| One loop for everything | Nothing | One core at most. A snapshot or a burst of creations delays appends. |
| I/O threads that hand batches to range-owning threads, one shared log | Four to six thread hand-offs: request, log, two followers, acknowledgement, push | Reference-counted buffers cross threads, and the log needs a lock. |
| Loops that share nothing, selected by the connection | Nothing | Connections and synced writes multiply with the loop count. The count is fixed when the disk is formatted. |

## Decision

The third. The first frame of a connection names a loop, and the socket moves there. The hash that assigns a range to a loop is
the same on all brokers, so loop i replicates only to loop i among equal brokers. Kafka clients cannot name a loop, so that
adapter pays the hand-off.

Received frames are valid only during their callback, and whoever keeps bytes copies them. Copying 600 bytes costs tens of
nanoseconds of a budget of 24 µs per record, and it removes reference counting from all protocol code.

Disk calls are synchronous and run as whole tasks on workers. An asynchronous file interface would have turned recovery and
checkpoints into chains of callbacks. The simulator still crashes in the middle of a task, by counting its modifications.

## Smaller decisions

- A topic id embeds the 31-bit hash of the name. With a fully random id, a request that carries only the id (every append, and
  Kafka's newer Fetch and Produce versions) would need a cluster-wide map from ids to shards.
- Shards are created by one explicit request that names storage ids. With a list of founding brokers in the configuration, three
  wiped founders would create a second cluster.
- Metrics are plain counters in `runtime`. The client then needs no metrics library, and the simulator reads the same counters
  for its coverage report.

## What failed

Naming `com.sun.nio.file.ExtendedOpenOption.DIRECT` in source gives a javac warning that neither an annotation nor
`-XDignore.symbol.file` suppressed on JDK 25. Warnings are errors here, so the constant is loaded by reflection.
