package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.Empty;
import java.time.Duration;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.junit.jupiter.api.Test;

/** A member that is given an offset below the start applies {@code auto.offset.reset}. */
class TrimmedSuccessorTest {
  private static final String TOPIC = "clicks";
  private static final long START_OFFSET = 2;

  private final GroupCluster cluster = new GroupCluster(3);

  @Test
  void startsMemberAtFirstRetainedRecordOfRecreatedTopic() {
    cluster.createTopic(TOPIC, 1);
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.simulator.runFor(Duration.ofSeconds(12));
    member.leaveGroup();
    cluster.createTopic(TOPIC, 1);
    cluster.appendRecords(TOPIC, 0, 8);
    cluster.<Long>awaitValue(
        callback -> cluster.admin.trimRange(new TopicRange(TOPIC, 0), START_OFFSET, callback));

    var nextMember = new ClassicMember(cluster, JAVA, TOPIC);
    nextMember.takeRanges(TOPIC, 1);
    var response =
        (OffsetFetchResponseData)
            nextMember.client.callApi(GroupRequests.createOffsetFetch(TOPIC), 5);

    assertThat(response.topics().getFirst().partitions().getFirst().committedOffset())
        .isEqualTo(START_OFFSET);
  }
}
