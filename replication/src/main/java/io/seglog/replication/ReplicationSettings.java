package io.seglog.replication;

import io.seglog.runtime.config.Setting;
import java.util.List;

/** Broker settings of the write path. */
public final class ReplicationSettings {
  public static final Setting<Long> FAILURE_TIMEOUT =
      Setting.ofNanos(
          "replication.failure.timeout",
          "500ms",
          "500ms",
          "Silence of a segment leader after which its followers recover the segment, if they"
              + " agree. The other replication timeouts are multiples of it.");

  public static final Setting<Long> FRAME_INTERVAL =
      Setting.ofNanos(
          "network.frame.interval",
          "500us",
          "0us",
          "Unit of a data loop's pacing, which grows with the loop's load. A longer one saves"
              + " packets and CPU, and adds latency under load. With 1 core the default is 2ms.");

  public static final Setting<Long> ROUND_LIMIT =
      Setting.ofNanos(
          "network.round.limit",
          "1500us",
          "0us",
          "Longest pause between a data loop's polls of its sockets while the host has spare CPU"
              + " time. An append waits for about two. The launcher raises it for small nodes,"
              + " which then also pause for few unanswered batches if they wait for a CPU.");

  public static final Setting<Long> BUFFER_BYTES =
      Setting.ofBytes(
          "replication.buffer.bytes",
          "64MiB",
          "64KiB",
          "Limit, per data loop, on the unsent bytes for one follower and on the appends that wait"
              + " for a segment. Backpressure starts when an eighth of it is unacknowledged.");

  public static final Setting<Long> MAX_BATCH_BYTES =
      Setting.ofBytes(
          "replication.max.batch.bytes",
          "8MiB",
          "1KiB",
          "Largest batch that this broker accepts as a leader, whatever the topic allows."
              + " Replication needs several copies of a batch, so the default is lowered to a"
              + " fifteenth of the heap.");

  public static final Setting<Long> LEADER_RANGE_BYTES =
      Setting.ofBytes(
          "replication.leader.range.bytes",
          "8GiB",
          "1KiB",
          "Bytes of one range after which its leader hands it to another broker at the next roll.");

  public static final Setting<Long> FOLLOWER_ROTATION =
      Setting.ofNanos(
          "replication.follower.rotation",
          "1h",
          "1s",
          "Time after which a data loop replicates to its next follower pair. Sealed data has about"
              + " 24 repair sources after 12 rotations.");
  public static final Setting<Long> PRODUCER_EXPIRY =
      Setting.ofNanos(
          "producer.state.expiry",
          "24h",
          "1s",
          "Time without an append after which a range discards a producer's deduplication state. It"
              + " must be far above every producer's delivery timeout.");

  public static final Setting<Long> PRODUCER_STATE_BYTES =
      Setting.ofBytes(
          "producer.state.bytes",
          "1GiB",
          "1KiB",
          "Limit, per data loop, on the deduplication state of led ranges. Each producer of each"
              + " range takes about 128 bytes. New producers are refused at the limit. Segments"
              + " roll when their aborted transactions, at 64 bytes each, take half of it.");

  public static final Setting<Long> PRODUCER_CHECKPOINT_BYTES =
      Setting.ofBytes(
          "producer.checkpoint.bytes",
          "8MiB",
          "1",
          "Bytes that a data loop appends as leader before it saves its producer state again, or 32"
              + " times that state if that is more. After all brokers restart, they reread as"
              + " much.");

  public static final Setting<Long> RANGE_STATE_BYTES =
      Setting.ofBytes(
          "replication.range.state.bytes",
          "8GiB",
          "4KiB",
          "Memory for the ranges that a broker leads, divided among the data loops. A range that is"
              + " read or has an active segment takes about 4 KiB. More move to other brokers.");

  public static final Setting<Boolean> FAIR_SHARES =
      Setting.ofBoolean(
          "replication.fair.shares",
          true,
          "Whether a congested leader limits busy tenants' appends in flight, to keep a light"
              + " tenant's latency low. It costs them part of their peak throughput.");

  public static final List<Setting<?>> ALL =
      List.of(
          FAILURE_TIMEOUT,
          FRAME_INTERVAL,
          ROUND_LIMIT,
          BUFFER_BYTES,
          MAX_BATCH_BYTES,
          LEADER_RANGE_BYTES,
          FOLLOWER_ROTATION,
          PRODUCER_EXPIRY,
          PRODUCER_STATE_BYTES,
          PRODUCER_CHECKPOINT_BYTES,
          RANGE_STATE_BYTES,
          FAIR_SHARES);

  private ReplicationSettings() {}
}
