package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The default {@code group.id} of Java consumers before 2.2 is the empty string. */
class EmptyGroupIdTest {
  private final GroupCluster cluster = new GroupCluster(3);

  @Test
  void findsCoordinatorOfEmptyGroupId() {
    var response =
        (FindCoordinatorResponseData)
            cluster.connectKafkaClient().callApi(new FindCoordinatorRequestData().setKey(""), 1);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
  }

  @Test
  void fetchesNoOffsetOfEmptyGroupId() {
    cluster.createTopic("clicks", 1);
    var topic = new OffsetFetchRequestTopic().setName("clicks").setPartitionIndexes(List.of(0));

    var response =
        (OffsetFetchResponseData)
            cluster
                .connectKafkaClient()
                .callApi(new OffsetFetchRequestData().setTopics(List.of(topic)), 3);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    assertThat(response.topics().getFirst().partitions().getFirst().committedOffset())
        .isEqualTo(-1);
  }
}
