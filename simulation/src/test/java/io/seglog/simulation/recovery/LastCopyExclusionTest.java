package io.seglog.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.simulation.cluster.SimulatedBroker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All three brokers of a segment are down, and none of them is a voter of its shard. */
class LastCopyExclusionTest {
  private static final String TOPIC = "events";
  private static final int RANGE_COUNT = 96;

  private final RecoveryFixture fixture =
      new RecoveryFixture(Long.getLong("simulation.seed", 1), 15);

  @ParameterizedTest(name = "isSealed={0}, hasQuorum={1}")
  @CsvSource({"false, true", "true, true", "false, false", "true, false"})
  void excludesLastCopyOnlyWithConsent(boolean isSealed, boolean hasQuorum) {
    List<SimulatedBroker> holders = stopHolders(isSealed, hasQuorum);
    assertThat(fixture.declareLost(holders.get(0), false)).matches(Result::isSuccess);
    assertThat(fixture.declareLost(holders.get(1), false)).matches(Result::isSuccess);

    Result<ManageBrokerResponse> result = fixture.declareLost(holders.get(2), false);

    assertThat(result).matches(refusal -> refusal.hasErrorCode(ErrorCode.INVALID_REQUEST));
    assertThat(result.getFailure().getMessage()).contains("last copy", "--accept-data-loss");
    assertThat(fixture.declareLost(holders.get(2), true)).matches(Result::isSuccess);
  }

  @ParameterizedTest(name = "hasQuorum={0}")
  @ValueSource(booleans = {true, false})
  void keepsOneCopyUnderConcurrentExclusions(boolean hasQuorum) {
    List<SimulatedBroker> holders = stopHolders(/* isSealed= */ true, hasQuorum);
    var results = new ArrayList<Result<ManageBrokerResponse>>();

    holders.forEach(holder ->
        fixture.admin.manageBroker(
            holder.getId(), ManageBrokerRequest.Action.DECLARE_LOST, results::add));

    fixture.simulator.runUntil(() -> results.size() == holders.size(), Duration.ofMinutes(1));
    assertThat(results).anyMatch(Result::isFailure).anyMatch(Result::isSuccess);
  }

  private List<SimulatedBroker> stopHolders(boolean isSealed, boolean hasQuorum) {
    fixture.createTopic(TOPIC, RANGE_COUNT, isSealed ? Map.of("segment.ms", "1000") : Map.of());
    fixture.appendRecords(TOPIC, RANGE_COUNT, 1);
    fixture.runSeconds(10);
    List<Integer> voterIds = fixture.getShard().getVoterIdsList();
    List<SimulatedBroker> holders =
        findBrokers(
            fixture.describeTopic(TOPIC).ranges().stream()
                .map(range ->
                    range.segments().getFirst().getReplicasList().stream()
                        .map(BrokerIdentity::getBrokerId)
                        .toList())
                .filter(ids -> ids.stream().noneMatch(voterIds::contains))
                .findFirst()
                .orElseThrow());
    holders.forEach(holder -> holder.getMachine().cutPower());
    if (!hasQuorum) {
      findBrokers(voterIds.subList(voterIds.size() / 2, voterIds.size()))
          .forEach(voter -> voter.getMachine().cutPower());
    }
    fixture.runSeconds(15);
    return holders;
  }

  private List<SimulatedBroker> findBrokers(List<Integer> brokerIds) {
    return brokerIds.stream().map(id -> fixture.cluster.findBroker(id).orElseThrow()).toList();
  }
}
