package io.seglog.loadgen.workload;

/** A range, and its slot in a {@link TopicSet}. */
public record RangeSlot(int slot, String topicName, int rangeIndex) {
  @Override
  public String toString() {
    return "topic=" + topicName + " range=" + rangeIndex;
  }
}
