package io.seglog.kafka.metadata;

import io.seglog.kafka.connection.ClientLibrary;
import io.seglog.membership.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;

/**
 * Chooses the brokers that Metadata lists on one connection. librdkafka and sarama disconnect from
 * a broker that a response omits, so they get every live broker. The Java client does not, so in a
 * large cluster it gets those that it needs, and keeps each one for as long as that broker lives.
 */
final class BrokerSelection {

  private static final int MAX_UNTRIMMED_COUNT = 64;

  /** Brokers that are listed so that a client can refresh when all of its leaders fail. */
  private static final int SPARE_COUNT = 8;

  private final Set<Integer> listedBrokerIds = new HashSet<>();

  static List<Member> filterLiveMembers(List<Member> members) {
    return members.stream().filter(member -> !member.isDead()).toList();
  }

  /** Returns whether half of the members seem dead, as they do to the minority of a partition. */
  static boolean mayBeIsolated(List<Member> members) {
    return 2 * members.stream().filter(Member::isDead).count() >= members.size();
  }

  /** Returns live brokers in id order. A request that names no topic asks for all of them. */
  List<Member> selectBrokers(
      List<Member> members,
      int localId,
      ClientLibrary library,
      List<MetadataResponseTopic> namedTopics) {

    if (members.size() <= MAX_UNTRIMMED_COUNT
        || namedTopics.isEmpty()
        || library != ClientLibrary.JAVA) {
      return filterLiveMembers(members);
    }

    listedBrokerIds.add(localId);
    int stride = members.size() / SPARE_COUNT;
    for (int index = localId % stride; index < members.size(); index += stride) {
      listedBrokerIds.add(members.get(index).getBrokerId());
    }
    namedTopics.forEach(topic ->
        topic.partitions().forEach(partition -> listedBrokerIds.addAll(partition.isrNodes())));
    return members.stream()
        .filter(member -> !member.isDead() && listedBrokerIds.contains(member.getBrokerId()))
        .toList();
  }
}
