package io.seglog.simulation.guarantees;

import static io.seglog.simulation.guarantees.ClusterFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.client.admin.AdminCore;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.TopicInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** G5: clients keep the addresses of decommissioned brokers, and must not wait for them. */
class DepartedBrokerTest {
  private static final int CLIENT_COUNT = 60;

  @Test
  void lookupFailsOverFromOneDepartedBrokerWithoutWaitingForAnother() {
    var fixture = new ClusterFixture(5, settings -> settings);
    List<AdminCore> admins =
        Stream.generate(() -> new AdminCore(fixture.cluster.addClient(Duration.ofSeconds(10))))
            .limit(CLIENT_COUNT)
            .toList();
    List<Result<TopicInfo>> results = new ArrayList<>();

    fixture.decommissionBroker(fixture.cluster.getBrokers().getLast());
    fixture.decommissionBroker(fixture.cluster.getBrokers().getLast());
    admins.forEach(admin -> admin.lookupTopic(TOPIC, results::add));
    fixture.runSeconds(2);

    assertThat(results).hasSize(CLIENT_COUNT).allMatch(Result::isSuccess);
  }
}
