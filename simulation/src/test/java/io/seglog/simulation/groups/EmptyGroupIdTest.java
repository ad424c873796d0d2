package io.seglog.simulation.groups;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The default {@code group.id} of Java consumers before 2.2 is the empty string. */
class EmptyGroupIdTest {
  private final GroupCluster cluster = new GroupCluster(3);

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void findsCoordinatorOfEmptyGroupId() {
    var response =
        (FindCoordinatorResponseData)
            cluster.connectKafkaClient().callApi(new FindCoordinatorRequestData().setKey(""), 1);

    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
  }
}
