package io.seglog.raft;

import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.MemberId;
import io.seglog.protocol.message.raft.Rejoin;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The Rejoin entries of a log, and each member's last one before the log's base. They order the
 * incarnations of a member, of which several can run if its disk was copied.
 */
final class RejoinIndex {
  private final Map<MemberId, NavigableMap<Long, Rejoin>> rejoinsByMember = new HashMap<>();

  void addRejoin(long index, Rejoin rejoin) {
    rejoinsByMember.computeIfAbsent(rejoin.getMember(), _ -> new TreeMap<>()).put(index, rejoin);
  }

  /** Returns whether the last Rejoin entry of {@code member} names another incarnation. */
  boolean isSuperseded(MemberId member, long incarnation) {
    Map.Entry<Long, Rejoin> last = getRejoins(member).lastEntry();
    return last != null && last.getValue().getIncarnation() != incarnation;
  }

  /** Returns whether an entry after {@code index} names another incarnation of {@code member}. */
  boolean hasOtherIncarnationAfter(MemberId member, long incarnation, long index) {
    for (Rejoin rejoin : getRejoins(member).tailMap(index, false).values()) {
      if (rejoin.getIncarnation() != incarnation) {
        return true;
      }
    }
    return false;
  }

  /** Returns the last Rejoin entry through {@code index} of each member that has one. */
  List<Rejoin> listRejoinsAt(long index, Configuration configuration) {
    return Configurations.listMembers(configuration).stream()
        .map(member -> getRejoins(member).floorEntry(index))
        .filter(Objects::nonNull)
        .map(Map.Entry::getValue)
        .toList();
  }

  void truncateAfter(long index) {
    rejoinsByMember.values().forEach(rejoins -> rejoins.tailMap(index, false).clear());
  }

  /** Keeps only {@link #listRejoinsAt} of the entries through {@code index}. */
  void compactThrough(long index, Configuration configuration) {
    rejoinsByMember.forEach((member, rejoins) -> {
      Long lastIndex = rejoins.floorKey(index);
      if (lastIndex != null) {
        rejoins.headMap(lastIndex, !Configurations.isMember(configuration, member)).clear();
      }
    });
    rejoinsByMember.values().removeIf(Map::isEmpty);
  }

  void clearRejoins() {
    rejoinsByMember.clear();
  }

  private NavigableMap<Long, Rejoin> getRejoins(MemberId member) {
    return rejoinsByMember.getOrDefault(member, Collections.emptyNavigableMap());
  }
}
