package io.seglog.simulation.groups;

import static io.seglog.simulation.SimulatedKafkaClient.JAVA;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.groups.GroupService;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.GroupFetchRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A Kafka member that gets no position in a recreated topic applies {@code auto.offset.reset}. */
class FetchDuringHandoverTest {
  private static final String TOPIC = "clicks";
  private static final long FETCH_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final GroupCluster cluster = new GroupCluster(3);
  private final Set<Boolean> startsAtFirstRecordValues = new HashSet<>();

  @Test
  void marksRecreatedTopicInEveryResponseDuringDrain() {
    cluster.createTopic(TOPIC, 1);
    var member = new ClassicMember(cluster, JAVA, TOPIC);
    member.takeRanges(TOPIC, 1);
    cluster.<Empty>awaitValue(callback -> cluster.admin.deleteTopic(TOPIC, callback));
    cluster.simulator.runFor(Duration.ofSeconds(12));
    member.leaveGroup();
    cluster.createTopic(TOPIC, 1);
    new ClassicMember(cluster, JAVA, TOPIC).takeRanges(TOPIC, 1);

    scheduleFetches(cluster.getGroupService());
    cluster.drainCoordinator();

    assertThat(startsAtFirstRecordValues).containsExactly(true);
  }

  private void scheduleFetches(GroupService groups) {
    var request = GroupFetchRequest.newBuilder().setGroup(GroupCluster.GROUP).addTopics(TOPIC);
    Runnable fetch =
        () -> {
          groups.fetchOffsets(
              request.build(),
              result -> {
                if (result.isSuccess() && !result.getValue().getTopics(0).hasFailure()) {
                  startsAtFirstRecordValues.add(
                      result.getValue().getTopics(0).getStartsCount() > 0);
                }
              });
          scheduleFetches(groups);
        };
    groups.getEventLoop().schedule(FETCH_INTERVAL_NANOS, fetch);
  }
}
