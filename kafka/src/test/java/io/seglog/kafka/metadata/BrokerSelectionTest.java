package io.seglog.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.kafka.connection.ClientLibrary;
import io.seglog.membership.Member;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.Liveness;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.junit.jupiter.api.Test;

/** K4: clients lose connections if the broker list omits a broker that they use. */
class BrokerSelectionTest {
  private static final int LOCAL_ID = 3;
  private static final int DEAD_ID = 999;
  private static final ClientLibrary JAVA_CLIENT = ClientLibrary.JAVA;
  private static final List<Member> MEMBERS =
      IntStream.range(0, 1000).mapToObj(BrokerSelectionTest::createMember).toList();

  private final BrokerSelection selection = new BrokerSelection();

  @Test
  void listsFewBrokersToJavaClientAndKeepsThemAfterLeaderChange() {
    List<Integer> firstIds = selectIds(JAVA_CLIENT, List.of(createTopic(10, 20, DEAD_ID)));
    assertThat(firstIds).contains(LOCAL_ID, 10, 20).doesNotContain(DEAD_ID).hasSize(10);
    assertThat(selectIds(JAVA_CLIENT, List.of(createTopic(30))))
        .containsAll(firstIds)
        .contains(30)
        .hasSize(11);
  }

  @Test
  void listsAllLiveBrokersToOtherClientsAndWithoutNamedTopics() {
    assertThat(selectIds(ClientLibrary.LIBRDKAFKA, List.of(createTopic(10))))
        .hasSize(999)
        .doesNotContain(DEAD_ID)
        .isEqualTo(selectIds(JAVA_CLIENT, List.of()));
  }

  private List<Integer> selectIds(ClientLibrary library, List<MetadataResponseTopic> topics) {
    return selection.selectBrokers(MEMBERS, LOCAL_ID, library, topics).stream()
        .map(Member::getBrokerId)
        .toList();
  }

  private static MetadataResponseTopic createTopic(Integer... replicaIds) {
    return new MetadataResponseTopic()
        .setPartitions(List.of(new MetadataResponsePartition().setIsrNodes(List.of(replicaIds))));
  }

  private static Member createMember(int brokerId) {
    return new Member(
        BrokerIdentity.newBuilder().setBrokerId(brokerId).build(),
        BrokerInfo.getDefaultInstance(),
        brokerId == DEAD_ID ? Liveness.DEAD : Liveness.ALIVE,
        0,
        BrokerState.ACTIVE,
        BrokerLoad.getDefaultInstance());
  }
}
