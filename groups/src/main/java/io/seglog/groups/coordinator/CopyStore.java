package io.seglog.groups.coordinator;

import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupCopy;
import io.seglog.protocol.message.GroupSnapshot;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.rpc.RpcNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies of groups whose coordinators this broker would succeed. Any of them may be stale. */
final class CopyStore {
  static final RpcMethod<GroupCopy, Empty> STORE_COPY =
      new RpcMethod<>(MessageType.STORE_GROUP_COPY, GroupCopy.parser(), Empty.parser());
  static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final int ENTRY_SIZE_BYTES = 1024;
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;

  /** {@code isPersisted} is set for a copy that an earlier process has written. */
  private record Entry(
      GroupSnapshot snapshot, boolean isPersisted, MemoryAccount memory, Cancellable expiryTimer) {}

  private final CoordinatorContext context;
  private final Map<String, Entry> entriesByGroup = new LinkedHashMap<>();

  /** What this broker's next process needs of the groups that it coordinates. */
  private final Map<String, GroupSnapshot> ownCopiesByGroup = new LinkedHashMap<>();

  private Runnable changeListener = () -> {};

  CopyStore(CoordinatorContext context, RpcNode rpc) {
    this.context = context;
    rpc.registerMethod(
        STORE_COPY,
        call -> call.sendResult(storeCopy(call.getRequest(), /* isPersisted= */ false)));
  }

  /** A restarted broker has only the topic ids of a copy of which another broker has more. */
  static boolean isMoreComplete(GroupSnapshot copy, GroupSnapshot other) {
    return !other.hasStateMachine()
        && (copy.hasStateMachine() || (!hasOnlyTopicIds(copy) && hasOnlyTopicIds(other)));
  }

  private static boolean hasOnlyTopicIds(GroupSnapshot copy) {
    return copy.equals(GroupHintFile.selectPersistentState(copy));
  }

  void setChangeListener(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  void setOwnCopy(String group, GroupSnapshot copy) {
    ownCopiesByGroup.put(group, GroupHintFile.selectPersistentState(copy));
    changeListener.run();
  }

  void removeOwnCopy(String group) {
    if (ownCopiesByGroup.remove(group) != null) {
      changeListener.run();
    }
  }

  /** Includes those of {@link #setOwnCopy}. */
  Map<String, GroupSnapshot> captureCopies() {
    var copiesByGroup = new LinkedHashMap<>(ownCopiesByGroup);
    entriesByGroup.forEach((group, entry) -> copiesByGroup.putIfAbsent(group, entry.snapshot()));
    return copiesByGroup;
  }

  /** Omits a persisted copy whose members have departed. */
  Optional<GroupSnapshot> findCopy(String group) {
    return Optional.ofNullable(entriesByGroup.get(group))
        .filter(entry ->
            !(entry.isPersisted()
                && context.copyTombstones().hasOnlyDepartedMembers(group, entry.snapshot())))
        .map(Entry::snapshot);
  }

  boolean hasPersistedCopy(String group) {
    Entry entry = entriesByGroup.get(group);
    return entry != null && entry.isPersisted();
  }

  Stream<TopicSummary> streamKnownTopics() {
    return entriesByGroup.values().stream()
        .flatMap(entry -> entry.snapshot().getTopicsList().stream())
        .flatMap(topic -> KnownTopics.findSummary(topic).stream());
  }

  /** Returns the result of {@link #findCopy} before the removal. */
  @Nullable GroupSnapshot removeCopy(String group) {
    GroupSnapshot copy = findCopy(group).orElse(null);
    Entry entry = entriesByGroup.remove(group);
    if (entry == null) {
      return null;
    }
    entry.memory().close();
    entry.expiryTimer().cancel();
    changeListener.run();
    return copy;
  }

  void storePersistedCopy(GroupCopy copy) {
    var _ = storeCopy(copy, /* isPersisted= */ true);
  }

  void storeCopyIfAbsent(String group, GroupSnapshot snapshot) {
    if (!entriesByGroup.containsKey(group)) {
      var copy = GroupCopy.newBuilder().setGroup(group).setSnapshot(snapshot).build();
      var _ = storeCopy(copy, /* isPersisted= */ false);
    }
  }

  private Result<Empty> storeCopy(GroupCopy copy, boolean isPersisted) {
    String group = copy.getGroup();
    removeCopy(group);
    if (!copy.hasSnapshot()) {
      return Result.DONE;
    }
    if (copy.getSnapshot().getMembersCount() > 0) {
      // Members whose sessions expired here during a partition may have stayed with the sender.
      context.copyTombstones().setDepartedMembers(group, List.of());
    }
    long sizeBytes =
        ENTRY_SIZE_BYTES + (long) HEAP_BYTES_PER_ENCODED_BYTE * copy.getSerializedSize();
    // Half of the memory is reserved for the groups that this broker coordinates.
    if (!context.memory().hasCapacity(sizeBytes + context.memory().getLimitBytes() / 2)) {
      return Result.ofFailure(MemoryAccount.EXHAUSTED);
    }
    entriesByGroup.put(
        group,
        new Entry(
            copy.getSnapshot(),
            isPersisted,
            context.memory().openChild(sizeBytes),
            context.getEventLoop().schedule(EXPIRY_NANOS, () -> removeCopy(group))));
    changeListener.run();
    return Result.DONE;
  }
}
