package io.seglog.metadata.state;

import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.membership.ShardIntervals;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.shard.GroupRecord;
import io.seglog.protocol.message.shard.GroupStateRecord;
import io.seglog.protocol.message.shard.HashInterval;
import io.seglog.protocol.message.shard.ResetMarkerRecord;
import io.seglog.protocol.message.shard.ShardRecord;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Divides a {@link ShardState} between a parent and its child. */
public final class StateSplits {
  private StateSplits() {}

  /**
   * Reduces {@code state} to the interval of {@code parent}. The result builds the state of {@code
   * child} once, on any thread. That state gets a copy of whatever has no hash, such as the request
   * histories, and no registers.
   */
  public static Supplier<ShardState> splitState(
      ShardState state, ShardInfo parent, ShardInfo child, ShardListener listener) {
    IntPredicate isMoved = nameHash -> ShardIntervals.ownsHash(child, nameHash);
    // No command changes these topics once the parent has released them.
    List<Topic> topics =
        state.getTopics().listTopics().stream()
            .filter(topic -> isMoved.test(topic.getId().getNameHash()))
            .toList();
    List<GroupRecord> groups =
        state.getOffsets().listEntries().stream()
            .filter(entry -> isMoved.test(Operations.getNameHash(entry.getAdvance().getKey())))
            .map(GroupEntry::toRecord)
            .toList();
    List<GroupStateRecord> groupStates =
        state.getGroupStates().captureEntries().stream()
            .filter(record -> isMoved.test(Operations.getNameHash(record.getKey())))
            .toList();
    List<ResetMarkerRecord> markers =
        state.getOffsets().getMarkers().listRecords().stream()
            .filter(marker -> isMoved.test(Operations.getNameHash(marker.getKey())))
            .toList();
    Supplier<ShardRecord.Builder> parentHeader = state.captureHeader();
    state.retainInterval(parent.getFirstHash(), parent.getLastHash(), listener);
    return () -> {
      var childState =
          new ShardState(
              child.getShardId(),
              parentHeader
                  .get()
                  .clearRegisters()
                  .clearResetMarkers()
                  .addAllResetMarkers(markers)
                  .setInterval(
                      HashInterval.newBuilder()
                          .setFirstHash(child.getFirstHash())
                          .setLastHash(child.getLastHash()))
                  .build());
      topics.forEach(childState.getTopics()::adoptTopic);
      groups.forEach(childState.getOffsets()::addEntry);
      groupStates.forEach(record -> addGroupState(childState, record));
      return childState;
    };
  }

  private static void addGroupState(ShardState state, GroupStateRecord record) {
    try {
      state.getGroupStates().addEntry(record);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("the parent's stored group state is malformed", e);
    }
  }
}
