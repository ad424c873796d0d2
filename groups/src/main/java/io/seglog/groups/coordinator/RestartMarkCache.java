package io.seglog.groups.coordinator;

import io.seglog.membership.Member;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupRestartMarks;
import io.seglog.protocol.message.GroupRestartMarks.Mark;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Replicates each group's {@link RestartMarks} to its first brokers in rendezvous order, so that
 * they outlive the hosted group and its coordinator. sarama and KafkaJS cannot join while a
 * subscribed topic is absent, so their group is empty for that long.
 */
final class RestartMarkCache {
  private static final RpcMethod<GroupRestartMarks, Empty> STORE_MARKS =
      new RpcMethod<>(MessageType.STORE_RESTART_MARKS, GroupRestartMarks.parser(), Empty.parser());

  /** Includes a group name of the maximum length. */
  private static final int GROUP_SIZE_BYTES = 768;

  private static final int REPLICA_COUNT = 3;
  private static final int REPAIR_BATCH_GROUP_COUNT = 32;
  private static final long REPAIR_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A total order, so that replicas converge. */
  private static final Comparator<Mark> MARK_ORDER =
      Comparator.comparingLong(Mark::getVersion)
          .thenComparing(Mark::getTopic)
          .thenComparingInt(Mark::getTickCount);

  /** {@code receivers} have stored {@code marks}, or their call is in flight. */
  private record Entry(List<Mark> marks, Set<BrokerIdentity> receivers) {
    long estimateSizeBytes() {
      return GROUP_SIZE_BYTES + (long) RestartMarks.MARK_SIZE_BYTES * marks.size();
    }
  }

  private final Environment environment;
  private final CoordinatorLocator locator;
  private final RpcNode rpc;
  private final long maxSizeBytes;

  /** In the order of the last change. */
  private final SequencedMap<String, Entry> entriesByGroup = new LinkedHashMap<>();

  /** The groups whose replicas must be checked. A timer is pending unless this is empty. */
  private final SequencedSet<String> repairQueue = new LinkedHashSet<>();

  private Runnable changeListener = () -> {};
  private long sizeBytes;

  RestartMarkCache(
      Environment environment, CoordinatorLocator locator, RpcNode rpc, long maxSizeBytes) {
    this.environment = environment;
    this.locator = locator;
    this.rpc = rpc;
    this.maxSizeBytes = maxSizeBytes;
    rpc.registerMethod(
        STORE_MARKS,
        call -> {
          mergeReplica(call.getRequest());
          call.sendResult(Result.DONE);
        });
    locator
        .membership()
        .addListener(
            environment.eventLoop(), _ -> entriesByGroup.keySet().forEach(this::requestRepair));
  }

  /** Sets the tick counts of the given topic names. A count of 0 removes the mark. */
  void storeMarks(String group, Map<String, Integer> tickCountsByName) {
    List<Mark> marks = listMarks(group);
    long version =
        Math.max(
            environment.clock().getEpochMillis(),
            marks.isEmpty() ? 0 : marks.getLast().getVersion() + 1);
    Map<String, Integer> storedCounts = getTickCounts(group);
    List<Mark> changes =
        tickCountsByName.entrySet().stream()
            .filter(mark -> !mark.getValue().equals(storedCounts.get(mark.getKey())))
            .map(mark ->
                Mark.newBuilder()
                    .setTopic(mark.getKey())
                    .setTickCount(mark.getValue())
                    .setVersion(version)
                    .build())
            .toList();
    if (mergeMarks(group, changes)) {
      replicateMarks(group);
    }
  }

  /** Returns the tick count of each marked topic name, oldest first. */
  Map<String, Integer> getTickCounts(String group) {
    var tickCountsByName = new LinkedHashMap<String, Integer>();
    for (Mark mark : listMarks(group)) {
      if (mark.getTickCount() > 0) {
        tickCountsByName.put(mark.getTopic(), mark.getTickCount());
      }
    }
    return tickCountsByName;
  }

  void removeMarks(String group) {
    Map<String, Integer> tickCountsByName = getTickCounts(group);
    tickCountsByName.replaceAll((_, _) -> 0);
    storeMarks(group, tickCountsByName);
  }

  void setChangeListener(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  List<GroupRestartMarks> listReplicas() {
    return entriesByGroup.keySet().stream().map(this::createReplica).toList();
  }

  GroupRestartMarks createReplica(String group) {
    return GroupRestartMarks.newBuilder().setGroup(group).addAllMarks(listMarks(group)).build();
  }

  /** Sends nothing: full caches would exchange the entries that they evict without end. */
  void mergeReplica(GroupRestartMarks replica) {
    mergeMarks(replica.getGroup(), replica.getMarksList());
  }

  private List<Mark> listMarks(String group) {
    Entry entry = entriesByGroup.get(group);
    return entry == null ? List.of() : entry.marks();
  }

  /** Returns whether the marks of {@code group} have changed. */
  private boolean mergeMarks(String group, List<Mark> changes) {
    var marksByTopic = new LinkedHashMap<String, Mark>();
    Stream.concat(listMarks(group).stream(), changes.stream())
        .sorted(MARK_ORDER)
        .forEachOrdered(mark -> marksByTopic.putLast(mark.getTopic(), mark));
    List<Mark> marks =
        marksByTopic.values().stream()
            .skip(Math.max(0, marksByTopic.size() - RestartMarks.MAX_MARK_COUNT))
            .toList();
    if (marks.equals(listMarks(group))) {
      return false;
    }
    removeEntry(group);
    var entry = new Entry(marks, new HashSet<>());
    entriesByGroup.put(group, entry);
    sizeBytes += entry.estimateSizeBytes();
    while (sizeBytes > maxSizeBytes) {
      removeEntry(entriesByGroup.firstEntry().getKey());
    }
    changeListener.run();
    return true;
  }

  private void removeEntry(String group) {
    Entry entry = entriesByGroup.remove(group);
    if (entry != null) {
      sizeBytes -= entry.estimateSizeBytes();
    }
  }

  private void requestRepair(String group) {
    if (repairQueue.isEmpty()) {
      environment.eventLoop().schedule(REPAIR_INTERVAL_NANOS, this::repairReplicas);
    }
    repairQueue.add(group);
  }

  private void repairReplicas() {
    for (int count = 0; count < REPAIR_BATCH_GROUP_COUNT && !repairQueue.isEmpty(); count++) {
      replicateMarks(repairQueue.removeFirst());
    }
    if (!repairQueue.isEmpty()) {
      environment.eventLoop().schedule(REPAIR_INTERVAL_NANOS, this::repairReplicas);
    }
  }

  private void replicateMarks(String group) {
    Entry entry = entriesByGroup.get(group);
    if (entry == null) {
      return;
    }
    List<Member> replicas =
        locator.rankMembers(group).stream()
            .filter(member -> member.state() == BrokerState.ACTIVE)
            .limit(REPLICA_COUNT)
            .filter(member -> !locator.isLocal(member))
            .toList();
    entry.receivers().retainAll(replicas.stream().map(Member::identity).toList());
    for (Member member : replicas) {
      if (entry.receivers().add(member.identity())) {
        rpc.call(
            Endpoint.ofControlLoop(member.info()),
            STORE_MARKS,
            createReplica(group),
            GroupMover.TIMEOUT_NANOS,
            result -> {
              // A broker of an earlier release gets a new identity with its upgrade.
              if (result.isFailure() && !result.hasErrorCode(ErrorCode.UNSUPPORTED)) {
                entry.receivers().remove(member.identity());
                requestRepair(group);
              }
            });
      }
    }
  }
}
