package io.seglog.groups.statemachine;

import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNOR_OFFLOAD_ENABLE_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_MAX_SESSION_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_MIN_SESSION_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_REGEX_REFRESH_INTERVAL_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.CONSUMER_GROUP_SESSION_TIMEOUT_MS_CONFIG;
import static org.apache.kafka.coordinator.group.GroupCoordinatorConfig.GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG;

import com.yammer.metrics.core.MetricsRegistry;
import io.seglog.runtime.Clock;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.Exit;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.api.assignor.ConsumerGroupPartitionAssignor;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.slf4j.Logger;
import org.slf4j.helpers.NOPLogger;

/** The library objects that all groups of a broker share. Creating it loads the library. */
public final class StateMachineFactory {
  /** A member learns of a rebalance only by a heartbeat, so this is below Kafka's 5 seconds. */
  private static final int HEARTBEAT_INTERVAL_MILLIS = 1000;

  private static final int PATTERN_REFRESH_INTERVAL_MILLIS = 30_000;

  static {
    // The library's hook only unregisters MBeans. Adding it would throw in a graceful stop, during
    // which a small broker may load the library for its first group.
    Exit.setShutdownHookAdder((_, _) -> {});
  }

  /** Monotonic, and far from 0, which the library reads as "never". */
  private record MonotonicTime(Clock clock, long originNanos) implements Time {
    @Override
    public long milliseconds() {
      return Integer.MAX_VALUE + TimeUnit.NANOSECONDS.toMillis(nanoseconds());
    }

    @Override
    public long nanoseconds() {
      return clock.getNanoTime() - originNanos;
    }

    @Override
    public void sleep(long durationMillis) {
      throw new UnsupportedOperationException("an event loop must not sleep");
    }
  }

  /** The library logs several lines per join, and does not escape the clients' text in them. */
  private static final class DisabledLogContext extends LogContext {
    @Override
    public Logger logger(Class<?> source) {
      return NOPLogger.NOP_LOGGER;
    }
  }

  private final Clock clock;
  private final AbstractConfig properties;
  private final GroupCoordinatorConfig config;
  private final GroupConfigManager configManager;
  private final GroupCoordinatorMetrics metrics;

  public StateMachineFactory(
      Clock clock, long sessionTimeoutNanos, long initialRebalanceDelayNanos) {
    this.clock = clock;
    properties = createConfig(sessionTimeoutNanos, initialRebalanceDelayNanos);
    config = new GroupCoordinatorConfig(properties);
    configManager = new GroupConfigManager(config, ShareGroupConfig.fromProps(Map.of()));
    metrics = new GroupCoordinatorMetrics(new MetricsRegistry(), new Metrics(createTime(0)));
  }

  /**
   * Loads most of the library, which would stop the control loop for half a second. Thread-safe.
   */
  public static void loadLibrary() {
    var _ =
        new GroupConfigManager(
            new GroupCoordinatorConfig(createConfig(TimeUnit.MINUTES.toNanos(1), 0)),
            ShareGroupConfig.fromProps(Map.of()));
    for (Class<?> type :
        List.of(
            GroupCoordinatorShard.class,
            GroupMetadataManager.class,
            GroupCoordinatorMetrics.class,
            RecordLog.class)) {
      try {
        MethodHandles.lookup().ensureInitialized(type);
      } catch (IllegalAccessException e) {
        throw new AssertionError(e);
      }
    }
  }

  private static AbstractConfig createConfig(
      long sessionTimeoutNanos, long initialRebalanceDelayNanos) {
    int sessionTimeoutMillis = toBoundedMillis(sessionTimeoutNanos);
    Map<String, Object> properties =
        Map.of(
            CONSUMER_GROUP_SESSION_TIMEOUT_MS_CONFIG, sessionTimeoutMillis,
            CONSUMER_GROUP_MIN_SESSION_TIMEOUT_MS_CONFIG, sessionTimeoutMillis,
            CONSUMER_GROUP_MAX_SESSION_TIMEOUT_MS_CONFIG, sessionTimeoutMillis,
            CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG, HEARTBEAT_INTERVAL_MILLIS,
            CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG, HEARTBEAT_INTERVAL_MILLIS,
            CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG, 0,
            CONSUMER_GROUP_ASSIGNOR_OFFLOAD_ENABLE_CONFIG, false,
            CONSUMER_GROUP_REGEX_REFRESH_INTERVAL_MS_CONFIG, PATTERN_REFRESH_INTERVAL_MILLIS,
            GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG, toBoundedMillis(initialRebalanceDelayNanos));
    return new AbstractConfig(GroupCoordinatorConfig.CONFIG_DEF, properties, /* doLog= */ false);
  }

  GroupCoordinatorConfig getConfig() {
    return config;
  }

  /** Returns a clock for one group, which now reads {@code startNanos}. */
  Time createTime(long startNanos) {
    return new MonotonicTime(clock, clock.getNanoTime() - startNanos);
  }

  /** The shard's assignors read {@code pinnedTopicIds} at each assignment. */
  GroupCoordinatorShard createShard(
      Time time, LoopTimer timer, PatternExecutor executor, Set<Uuid> pinnedTopicIds) {
    var shardConfig =
        new GroupCoordinatorConfig(properties) {
          @Override
          public List<ConsumerGroupPartitionAssignor> consumerGroupAssignors() {
            return super.consumerGroupAssignors().stream()
                .<ConsumerGroupPartitionAssignor>map(
                    assignor -> new PinningAssignor(assignor, pinnedTopicIds))
                .toList();
          }
        };
    return new GroupCoordinatorShard.Builder(shardConfig, configManager)
        .withAuthorizerPlugin(Optional.empty())
        .withLogContext(new DisabledLogContext())
        .withSnapshotRegistry(new SnapshotRegistry(new DisabledLogContext()))
        .withTime(time)
        .withTimer(timer)
        .withExecutor(executor)
        .withCoordinatorMetrics(metrics)
        .withTopicPartition(new TopicPartition("", 0))
        .build();
  }

  private static int toBoundedMillis(long durationNanos) {
    return Math.clamp(TimeUnit.NANOSECONDS.toMillis(durationNanos), 0, Integer.MAX_VALUE);
  }
}
