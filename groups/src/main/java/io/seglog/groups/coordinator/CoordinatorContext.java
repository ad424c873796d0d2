package io.seglog.groups.coordinator;

import io.seglog.groups.query.ShardAccess;
import io.seglog.groups.store.GroupShards;
import io.seglog.membership.Membership;
import io.seglog.metadata.offsets.OffsetSession;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AdvanceGroupEpoch;
import io.seglog.protocol.message.CommitSendTime;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.GroupTopic;
import io.seglog.protocol.message.MembershipVersion;
import io.seglog.runtime.Clock;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.memory.MemoryAccount;
import io.seglog.runtime.memory.MemoryKind;
import io.seglog.runtime.metrics.Metrics;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the groups of one coordinator share.
 *
 * @param rejoinTimeoutNanos the time within which the members of an earlier coordinator join this
 *     one
 * @param brokerChangeNanos when a broker last joined, failed or changed its state
 */
record CoordinatorContext(
    ShardAccess shards,
    CoordinatorLocator locator,
    long retentionMillis,
    long rejoinTimeoutNanos,
    MemoryAccount memory,
    CommitOrderCache commitOrders,
    AtomicLong brokerChangeNanos,
    CoordinatorUptime uptime,
    GroupShards groupShards,
    LongAdder committedOffsetCount,
    LongAdder refusedCommitCount,
    LongAdder fencedGroupCount,
    LongAdder failedGroupCount,
    LongAdder unassignableTopicCount) {

  static final Failure MEMORY_EXHAUSTED =
      Failures.createOverloaded(
          "the coordinator's groups would exceed group.memory.bytes or state.bytes", 1000);

  static CoordinatorContext createContext(
      ShardAccess shards, CoordinatorLocator locator, Settings settings) {
    Metrics metrics = shards.environment().metrics();
    MemoryAccount memory =
        shards
            .environment()
            .memory()
            .openAccount(MemoryKind.GROUPS, settings.getValue(GroupSettings.MEMORY_BYTES));
    Clock clock = shards.environment().clock();
    var brokerChangeNanos = new AtomicLong(clock.getNanoTime());
    Membership membership = locator.membership();
    var groupShards =
        new GroupShards(
            shards.environment(),
            shards.metadata(),
            locator.isolation()::listShardIds,
            () -> membership.getLocalMember().identity().getIncarnation());
    membership.addConfirmedChangeListener(
        shards.environment().eventLoop(),
        () -> {
          brokerChangeNanos.set(clock.getNanoTime());
          groupShards.recordLiveBrokers(membership::getLiveCount);
        });
    return new CoordinatorContext(
        shards,
        locator,
        TimeUnit.NANOSECONDS.toMillis(settings.getValue(GroupSettings.OFFSET_RETENTION)),
        // By default 45 s, the session timeout of a classic Kafka consumer.
        settings.getValue(GroupSettings.SESSION_TIMEOUT) / 2 * 3,
        memory,
        new CommitOrderCache(shards.environment(), memory.getLimitBytes() / 16),
        brokerChangeNanos,
        new CoordinatorUptime(shards.environment()),
        groupShards,
        metrics.registerCounter(
            "group_committed_offsets", "Range offsets in acknowledged commits."),
        metrics.registerCounter(
            "group_refused_commits", "Commits whose sender was not a current member or owner."),
        metrics.registerCounter(
            "group_coordinator_fences",
            "Groups discarded because another coordinator advanced an epoch."),
        metrics.registerCounter(
            "group_state_failures", "Groups discarded after an unexpected exception."),
        metrics.registerCounter(
            "group_withheld_topics",
            "Topics withheld from a group's assignments after repeated failures."));
  }

  EventLoop getEventLoop() {
    return shards.environment().eventLoop();
  }

  long getNanoTime() {
    return shards.environment().clock().getNanoTime();
  }

  CommitSendTime createSendTime(long nanoTime) {
    return CommitSendTime.newBuilder()
        .setCoordinatorIncarnation(
            locator.membership().getLocalMember().identity().getIncarnation())
        .setNanos(nanoTime)
        .build();
  }

  /** Returns whether {@code sendTime} is a past time on this process's clock. */
  boolean isLocalSendTime(CommitSendTime sendTime) {
    CommitSendTime now = createSendTime(getNanoTime());
    return sendTime.getCoordinatorIncarnation() == now.getCoordinatorIncarnation()
        && now.getNanos() - sendTime.getNanos() >= 0;
  }

  /** Opens a session for no members, which makes all stored ones outdated. */
  void openSession(GroupTopic key, Consumer<Result<OffsetSession>> callback) {
    openSession(key, MembershipVersion.getDefaultInstance(), null, callback);
  }

  /** {@code restoredOutageCount} is null unless restored members have used the topic before. */
  void openSession(
      GroupTopic key,
      MembershipVersion membership,
      @Nullable Long restoredOutageCount,
      Consumer<Result<OffsetSession>> callback) {
    var advance =
        AdvanceGroupEpoch.newBuilder()
            .setKey(key)
            .setCoordinatorId(locator.membership().getLocalMember().getBrokerId())
            .setRetentionMillis(retentionMillis)
            .setMembership(membership);
    if (restoredOutageCount != null) {
      advance.setRestoredOutageCount(restoredOutageCount);
    }
    OffsetSession.openSession(
        shards.environment(),
        shards.metadata(),
        advance.build(),
        ShardAccess.TIMEOUT_NANOS,
        callback);
  }
}
