package io.seglog.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodedListingTest {
  @ParameterizedTest
  @ValueSource(shorts = {0, 1, 5, 7, 8, 9, 10, 12, 13})
  void replacesOnlyLeaderIdsInCopy(short version) {
    EncodedListing original = createListing(version, -1);

    assertThat(readBytes(original.copyWithLeader(7)))
        .isEqualTo(readBytes(createListing(version, 7)));
    assertThat(readBytes(original)).isEqualTo(readBytes(createListing(version, -1)));
  }

  /** Topic i has i partitions, and partition j has j replicas. */
  private static EncodedListing createListing(short version, int leaderId) {
    var listing =
        new EncodedListing(
            new UnpooledByteBufAllocator(false, true), version, /* indexesLeaders= */ true);
    for (int partitionCount = 0; partitionCount < 20; partitionCount++) {
      var topic = new MetadataResponseTopic().setName("topic-" + partitionCount);
      for (int index = 0; index < partitionCount; index++) {
        topic
            .partitions()
            .add(
                new MetadataResponsePartition()
                    .setPartitionIndex(index)
                    .setLeaderId(leaderId)
                    .setReplicaNodes(IntStream.range(0, index).boxed().toList()));
      }
      listing.addTopic(topic);
    }
    return listing;
  }

  private static List<String> readBytes(EncodedListing listing) {
    return IntStream.range(0, listing.getChunkCount())
        .mapToObj(index -> ByteBufUtil.hexDump(listing.selectEntries(index, null, null).entries()))
        .toList();
  }
}
