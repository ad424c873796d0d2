package io.seglog.kafka.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.kafka.connection.ClientNetwork;
import io.seglog.membership.Member;
import io.seglog.membership.MemberView;
import io.seglog.membership.Membership;
import io.seglog.protocol.message.BrokerInfo;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/**
 * The encoded {@code brokers} field of a Metadata response. All responses and loops share it until
 * a member changes. Immutable.
 */
final class BrokerArray {
  private record Key(MemberView<List<Member>> members, ClientNetwork network, short version) {}

  private static final MemberView<Map<Key, BrokerArray>> ARRAYS_BY_KEY =
      new MemberView<>(MemberView.Scope.CONFIRMED_STATUS, _ -> new ConcurrentHashMap<>());

  private final ByteBuffer encoding;

  private BrokerArray(List<Member> members, ClientNetwork network, short version) {
    List<MetadataResponseBroker> brokers =
        members.stream()
            .map(member -> network.findBrokerInfo(member.info()))
            .filter(Objects::nonNull)
            .map(BrokerArray::describeBroker)
            .toList();
    var cache = new ObjectSerializationCache();
    ByteBuffer length = ListingWriter.encodeArrayLength(brokers.size(), version);
    int sizeBytes = brokers.stream().mapToInt(broker -> broker.size(cache, version)).sum();
    encoding = ByteBuffer.allocate(length.remaining() + sizeBytes).put(length);
    var writer = new ByteBufferAccessor(encoding);
    brokers.forEach(broker -> broker.write(writer, cache, version));
  }

  /** {@code members} must not depend on suspicions. */
  static BrokerArray getArray(
      Membership membership,
      MemberView<List<Member>> members,
      ClientNetwork network,
      short version) {
    return membership
        .getView(ARRAYS_BY_KEY)
        .computeIfAbsent(
            new Key(members, network, version),
            _ -> new BrokerArray(membership.getView(members), network, version));
  }

  /** Returns a buffer over the shared bytes, which the caller must not modify. */
  ByteBuf wrapBytes() {
    return Unpooled.wrappedBuffer(encoding.array());
  }

  private static MetadataResponseBroker describeBroker(BrokerInfo broker) {
    return new MetadataResponseBroker()
        .setNodeId(broker.getBrokerId())
        .setHost(broker.getHost())
        .setPort(broker.getKafkaPort())
        .setRack(broker.getDatacenter());
  }
}
