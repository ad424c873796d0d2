package io.seglog.groups.coordinator;

import io.seglog.groups.statemachine.AssignableTopic;
import io.seglog.metadata.offsets.OffsetSession;

/** One creation of a topic, with the group's offset session. */
record OpenTopic(AssignableTopic topic, long version, OffsetSession session) {
  int getRangeCount() {
    return topic.partitionCount();
  }
}
