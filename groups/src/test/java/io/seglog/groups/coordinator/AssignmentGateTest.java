package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.groups.coordinator.AssignmentGate.Action;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AssignmentGateTest {
  private final LocalShard shard = new LocalShard();
  private final AssignmentGate gate = new AssignmentGate();
  private TopicState state = new TopicState.Loading();

  AssignmentGateTest() {
    shard.createTopic(2);
  }

  @ParameterizedTest
  @CsvSource({
    // steps, defers revocation, action, is assignable
    "outage, true, REVOKE, false",
    "open, true, ASSIGN, true",
    "open absent, true, REVOKE, false",
    "open outage, false, ASSIGN, true",
    "open outage outage, false, REVOKE, false",
    "open outage outage open, false, ASSIGN, true",
    "open outage, true, PIN, true",
    "open outage outage, true, PIN, false",
    "open outage outage refusal, true, REVOKE, false",
    "open refusal outage outage, true, PIN, false",
    "open outage refusal open outage outage, true, PIN, false",
    "open exhausted exhausted, true, REVOKE, false",
    "restore, true, ASSIGN, true",
    "restore outage outage, true, PIN, false",
    "restore absent, true, REVOKE, false"
  })
  void selectsAction(String steps, boolean defersRevocation, Action action, boolean isAssignable) {
    runSteps(steps, defersRevocation);

    assertThat(gate.getAction()).isEqualTo(action);
    assertThat(gate.isAssignable()).isEqualTo(isAssignable);
  }

  @ParameterizedTest
  @CsvSource({
    // steps, growth reports, recreation reports
    "open, 5, 0",
    "open assigned open, 0, 0",
    "open assigned recreate open, 5, 0",
    "open outage outage, 0, 0",
    "open await absent, 0, 0",
    "open await absent open, 5, 2"
  })
  void limitsReportsToLeader(String steps, int growthCount, int recreationCount) {
    runSteps(steps, false);

    for (int count = 0; count < growthCount; count++) {
      assertThat(gate.hasUnassignedRanges()).isTrue();
      gate.recordGrowthCheck(false);
    }
    assertThat(gate.hasUnassignedRanges()).isFalse();
    for (int count = 0; count < recreationCount; count++) {
      assertThat(gate.takeRecreationReport()).isTrue();
    }
    assertThat(gate.takeRecreationReport()).isFalse();
  }

  private void runSteps(String steps, boolean defersRevocation) {
    for (String step : steps.split(" ", -1)) {
      switch (step) {
        case "open" -> applyLookup(Result.ofValue(shard.openTopic()));
        case "outage" -> applyLookup(Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, step));
        case "absent" -> applyLookup(Result.ofFailure(ErrorCode.UNKNOWN_TOPIC, step));
        case "exhausted" -> applyLookup(Result.ofFailure(CoordinatorContext.MEMORY_EXHAUSTED));
        case "restore" -> gate.restoreTopic(shard.openTopic().topic(), state);
        case "refusal" -> gate.requireRebalance();
        case "assigned" -> gate.recordGrowthCheck(true);
        case "await" -> gate.setAwaitsRecreation(true);
        case "recreate" -> {
          shard.deleteTopic();
          shard.createTopic(1);
        }
        default -> throw new IllegalArgumentException("step=" + step + " is unknown");
      }
      gate.updateAction(defersRevocation);
    }
  }

  private void applyLookup(Result<OpenTopic> result) {
    state = state.applyLookup(result);
    gate.updateState(state);
  }
}
