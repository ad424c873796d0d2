package io.seglog.simulation.admin;

import static io.seglog.simulation.fixture.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.Empty;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A record that is sent after an acknowledged recreation cannot be in the deleted topic. */
class SendAfterRecreationTest {
  @Test
  @ExpectedToFail(
      value = "an unanswered append to the deleted topic's route counts as possibly stored",
      withExceptions = AssertionError.class)
  void storesRecordInNewTopicIfFormerLeaderDoesNotAnswer() {
    var fixture = new ClusterFixture(6, settings -> settings);
    fixture.appendRecords(1);
    SimulatedBroker formerLeader = fixture.listActiveReplicas().getFirst();
    fixture.<Empty>requireSuccess(callback -> fixture.admin.deleteTopic(TOPIC, callback));
    fixture.getRecordIds(TOPIC).clear();
    fixture.createTopic(TOPIC);
    fixture.runSeconds(2);

    ClusterFixture.setPaused(List.of(formerLeader), true);
    fixture.sendRecord(TOPIC);
    fixture.runSeconds(5);
    ClusterFixture.setPaused(List.of(formerLeader), false);
    fixture.awaitAppends();

    assertThat(fixture.appendFailures).isEmpty();
  }
}
