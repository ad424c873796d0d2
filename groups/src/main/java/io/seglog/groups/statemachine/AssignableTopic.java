package io.seglog.groups.statemachine;

import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CommittedOffset;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;

/** A topic whose ranges the state machine may assign. */
public record AssignableTopic(String name, TopicId topicId, int partitionCount)
    implements CoordinatorMetadataImage.TopicMetadata {

  public boolean hasRange(CommittedOffset offset) {
    return offset.getRangeIndex() >= 0 && offset.getRangeIndex() < partitionCount;
  }

  @Override
  public Uuid id() {
    return TopicUuids.toUuid(topicId.toKey());
  }

  /** A range has no fixed racks, because each segment has its own replicas. */
  @Override
  public List<String> partitionRacks(int partitionId) {
    return new ArrayList<>(); // The library sorts the list in place.
  }
}
