package io.seglog.groups.coordinator;

import static java.util.Objects.requireNonNullElseGet;

import io.seglog.protocol.message.GroupCopyTombstone;
import io.seglog.protocol.message.GroupEpoch;
import io.seglog.protocol.message.GroupSnapshot;
import io.seglog.protocol.message.MemberSnapshot;
import io.seglog.protocol.message.TopicKey;
import io.seglog.protocol.message.TopicSnapshot;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Invalidates the copies in a crashed broker's {@code groups.hints} whose groups have continued on
 * another coordinator. Without a tombstone, a copy counts as current: that can repeat records, but
 * ignoring a current copy would skip some.
 */
final class CopyTombstones {
  /** Includes a group name of the maximum length. */
  private static final int GROUP_SIZE_BYTES = 768;

  private static final int TOPIC_SIZE_BYTES = 160;
  private static final int MEMBER_SIZE_BYTES = 96;

  /** {@code sizeBytes} is the estimate at the last change. */
  private record Entry(
      Map<TopicKey, Long> epochsByTopicId, Set<String> memberIds, long sizeBytes) {}

  /** In the order of the last change. */
  private final SequencedMap<String, Entry> entriesByGroup = new LinkedHashMap<>();

  private final long maxSizeBytes;
  private Runnable changeListener = () -> {};
  private long totalSizeBytes;

  CopyTombstones(long maxSizeBytes) {
    this.maxSizeBytes = maxSizeBytes;
  }

  void setChangeListener(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  List<GroupCopyTombstone> listTombstones() {
    return entriesByGroup.keySet().stream().map(this::createTombstone).toList();
  }

  /** As {@link #recordEndOfReads(String, TopicKey, long)}, for the epochs before {@code writer}. */
  void recordEndOfReads(GroupEpoch writer) {
    recordEndOfReads(writer.getKey().getGroup(), writer.getKey().getTopicId(), writer.getEpoch());
  }

  /** Records that no reader of {@code topicId} below {@code epoch} needs another restart mark. */
  void recordEndOfReads(String group, TopicKey topicId, long epoch) {
    Entry entry = getEntry(group);
    if (epoch > entry.epochsByTopicId().getOrDefault(topicId, 0L)) {
      entry.epochsByTopicId().put(topicId, epoch);
      storeEntry(group, entry.epochsByTopicId(), entry.memberIds());
    }
  }

  /** Replaces the departed members of {@code group}. */
  void setDepartedMembers(String group, List<String> memberIds) {
    Entry entry = getEntry(group);
    var departedIds = new LinkedHashSet<>(memberIds);
    if (!departedIds.equals(entry.memberIds())) {
      storeEntry(group, entry.epochsByTopicId(), departedIds);
    }
  }

  GroupCopyTombstone createTombstone(String group) {
    Entry entry = getEntry(group);
    var tombstone =
        GroupCopyTombstone.newBuilder().setGroup(group).addAllMemberIds(entry.memberIds());
    entry
        .epochsByTopicId()
        .forEach(
            (topicId, epoch) -> tombstone.addTopicsBuilder().setTopicId(topicId).setEpoch(epoch));
    return tombstone.build();
  }

  void mergeTombstone(GroupCopyTombstone tombstone) {
    String group = tombstone.getGroup();
    tombstone
        .getTopicsList()
        .forEach(topic -> recordEndOfReads(group, topic.getTopicId(), topic.getEpoch()));
    if (tombstone.getMemberIdsCount() > 0) {
      setDepartedMembers(group, tombstone.getMemberIdsList());
    }
  }

  /** Returns whether {@code copy} has members, all of which have departed. */
  boolean hasOnlyDepartedMembers(String group, GroupSnapshot copy) {
    return copy.getMembersCount() > 0
        && getEntry(group)
            .memberIds()
            .containsAll(copy.getMembersList().stream().map(MemberSnapshot::getMemberId).toList());
  }

  /**
   * Returns {@code first}, or {@code second} if that is more complete. If the result has an ended
   * read, the other copy may be the later one, so its reads that have not ended are included.
   */
  GroupSnapshot mergeCopies(String group, GroupSnapshot first, GroupSnapshot second) {
    boolean prefersSecond = CopyStore.isMoreComplete(second, first);
    GroupSnapshot preferred = prefersSecond ? second : first;
    if (preferred.hasStateMachine()
        || preferred.getTopicsList().stream().noneMatch(topic -> hasEndedRead(group, topic))) {
      return preferred;
    }
    var topicsByName = new LinkedHashMap<String, TopicSnapshot>();
    preferred.getTopicsList().forEach(topic -> topicsByName.put(topic.getName(), topic));
    for (TopicSnapshot topic : (prefersSecond ? first : second).getTopicsList()) {
      if (topic.hasReadTopicId() && !hasEndedRead(group, topic)) {
        topicsByName.merge(
            topic.getName(),
            topic,
            (existing, _) -> hasEndedRead(group, existing) ? topic : existing);
      }
    }
    return preferred.toBuilder().clearTopics().addAllTopics(topicsByName.values()).build();
  }

  /** Returns {@code copy} without the read topic ids whose readers have ended. */
  GroupSnapshot removeEndedReads(String group, GroupSnapshot copy) {
    GroupSnapshot.Builder result = copy.toBuilder();
    for (TopicSnapshot.Builder topic : result.getTopicsBuilderList()) {
      if (hasEndedRead(group, topic.build())) {
        topic.clearReadTopicId().clearReadEpoch();
      }
    }
    return result.build();
  }

  private boolean hasEndedRead(String group, TopicSnapshot topic) {
    return topic.getReadEpoch() > 0
        && topic.getReadEpoch()
            < getEntry(group).epochsByTopicId().getOrDefault(topic.getReadTopicId(), 0L);
  }

  private Entry getEntry(String group) {
    return requireNonNullElseGet(
        entriesByGroup.get(group), () -> new Entry(new LinkedHashMap<>(), Set.of(), 0));
  }

  private void storeEntry(
      String group, Map<TopicKey, Long> epochsByTopicId, Set<String> memberIds) {
    removeEntry(group);
    long sizeBytes =
        GROUP_SIZE_BYTES
            + (long) TOPIC_SIZE_BYTES * epochsByTopicId.size()
            + memberIds.stream().mapToLong(id -> MEMBER_SIZE_BYTES + 2L * id.length()).sum();
    if (!epochsByTopicId.isEmpty() || !memberIds.isEmpty()) {
      entriesByGroup.put(group, new Entry(epochsByTopicId, memberIds, sizeBytes));
      totalSizeBytes += sizeBytes;
    }
    while (totalSizeBytes > maxSizeBytes) {
      removeEntry(entriesByGroup.firstEntry().getKey());
    }
    changeListener.run();
  }

  private void removeEntry(String group) {
    Entry entry = entriesByGroup.remove(group);
    if (entry != null) {
      totalSizeBytes -= entry.sizeBytes();
    }
  }
}
