package io.seglog.membership.gossip.table;

import io.seglog.membership.Member;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps members in broker id order, so that listing them copies but never sorts. Thread-safe. */
final class SortedMembers {
  private int[] brokerIds = new int[8];
  private Member[] members = new Member[brokerIds.length];
  private int size;
  private @Nullable List<Member> snapshot;

  synchronized void putMember(Member member) {
    int index = Arrays.binarySearch(brokerIds, 0, size, member.getBrokerId());
    if (index < 0) {
      index = -index - 1;
      if (size == brokerIds.length) {
        brokerIds = Arrays.copyOf(brokerIds, 2 * size);
        members = Arrays.copyOf(members, 2 * size);
      }
      moveTail(index, index + 1);
      brokerIds[index] = member.getBrokerId();
    }
    members[index] = member;
    snapshot = null;
  }

  /** {@code brokerId} must be present. */
  synchronized void removeMember(int brokerId) {
    int index = Arrays.binarySearch(brokerIds, 0, size, brokerId);
    moveTail(index + 1, index);
    snapshot = null;
  }

  synchronized List<Member> listMembers() {
    if (snapshot == null) {
      snapshot = Collections.unmodifiableList(Arrays.asList(Arrays.copyOf(members, size)));
    }
    return snapshot;
  }

  /** {@code brokerId} must be present. */
  synchronized int getIndex(int brokerId) {
    return Arrays.binarySearch(brokerIds, 0, size, brokerId);
  }

  synchronized int getBrokerId(int index) {
    return brokerIds[index];
  }

  private void moveTail(int sourceIndex, int targetIndex) {
    System.arraycopy(brokerIds, sourceIndex, brokerIds, targetIndex, size - sourceIndex);
    System.arraycopy(members, sourceIndex, members, targetIndex, size - sourceIndex);
    size += targetIndex - sourceIndex;
  }
}
