package io.seglog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Route;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Broker 1 starts with a route to broker 2 at epoch 5. An empty target is broker 1 itself. */
final class ForwardTargetTest {
  private final ForwardTarget target = new ForwardTarget(1, createRoute(2, 5));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # hinted leader | epoch | refused locally | target | advanced
          3 | 6 | false | 3 | true
          1 | 6 | false |   | true
          3 | 5 | false |   | false
          2 | 5 | true  | 2 | false
            |   | false |   | false
            |   | true  |   | false
          """)
  void followsNewerHintAndOtherwiseAlternatesWithThisBroker(
      Integer leaderId, Integer epoch, boolean isLocal, Integer expectedId, boolean advanced) {
    Failure.Builder failure = Failure.newBuilder();
    if (leaderId != null) {
      failure.setRoute(createRoute(leaderId, epoch));
    }

    target.recordRefusal(failure.build(), isLocal);

    assertThat(findTargetId()).isEqualTo(expectedId);
    assertThat(target.hasAdvanced()).isEqualTo(advanced);
  }

  @ParameterizedTest
  @CsvSource({"4,", "5, 3", "6, 3"})
  void keepsCurrentOutageRouteUntilNextRound(int epoch, Integer expectedId) {
    target.recordOutageRoute(createRoute(3, epoch));
    target.recordRefusal(Failure.getDefaultInstance(), /* isLocal= */ true);

    assertThat(findTargetId()).isEqualTo(expectedId);
  }

  private Integer findTargetId() {
    Route route = target.findRemoteRoute();
    return route == null ? null : route.getLeaderId();
  }

  private static Route createRoute(int leaderId, int epoch) {
    return Route.newBuilder().setLeaderId(leaderId).setEpoch(epoch).build();
  }
}
