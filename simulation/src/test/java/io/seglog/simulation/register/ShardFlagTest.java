package io.seglog.simulation.register;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.metadata.register.ShardFlag;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardFlagTest {
  private SimulatedAcceptors acceptors = new SimulatedAcceptors(1, 6);

  @ParameterizedTest(name = "shardCount={0}")
  @ValueSource(ints = {1, 2, 3, 6})
  void readsTheFlagFromAnySingleShard(int shardCount) {
    acceptors = new SimulatedAcceptors(1, shardCount);
    assertThat(readFromEachShard()).containsOnly(ShardFlag.State.UNSET);
    assertThat(setFlag().isSuccess()).isTrue();
    assertThat(readFromEachShard()).containsOnly(ShardFlag.State.SET);
  }

  @Test
  void setsNothingWhileAShardIsDown() {
    acceptors.stoppedShardIds.add(4);
    assertThat(setFlag().isFailure()).isTrue();
    assertThat(readFromEachShard()).containsOnly(ShardFlag.State.UNSET);
  }

  @Test
  void setsTheFlagForConcurrentCallers() {
    var results = new ArrayList<Result<Empty>>();
    IntStream.range(0, 5).forEach(_ -> createFlag().setFlag(results::add));
    acceptors.simulator.runUntil(() -> results.size() == 5, Duration.ofSeconds(10));
    assertThat(results).allMatch(Result::isSuccess);
  }

  @Test
  void knowsNothingWithoutAShard() {
    IntStream.range(0, 6).forEach(acceptors.stoppedShardIds::add);
    assertThat(readFlag()).isEqualTo(ShardFlag.State.UNKNOWN);
  }

  @ParameterizedTest(name = "shardCount={0}")
  @ValueSource(ints = {1, 3})
  void knowsNothingAfterAllAcceptorsLostTheFlag(int shardCount) {
    acceptors = new SimulatedAcceptors(1, shardCount);
    assertThat(setFlag().isSuccess()).isTrue();
    IntStream.range(0, shardCount).forEach(acceptors::recoverShard);
    IntStream.range(0, shardCount).forEach(acceptors::stopPreviousGeneration);
    acceptors.simulator.runFor(Duration.ofSeconds(30));
    assertThat(IntStream.range(0, shardCount)).noneMatch(acceptors::isRebuilding);
    assertThat(readFlag()).isEqualTo(ShardFlag.State.UNKNOWN);
  }

  private List<ShardFlag.State> readFromEachShard() {
    var states = new ArrayList<ShardFlag.State>();
    for (int shardId = 0; shardId < acceptors.shards.size(); shardId++) {
      IntStream.range(0, acceptors.shards.size()).forEach(acceptors.stoppedShardIds::add);
      acceptors.stoppedShardIds.remove(shardId);
      states.add(readFlag());
    }
    acceptors.stoppedShardIds.clear();
    return states;
  }

  private Result<Empty> setFlag() {
    return acceptors.simulator.awaitResult(createFlag()::setFlag);
  }

  private ShardFlag.State readFlag() {
    return acceptors.simulator.awaitResult(createFlag()::readFlag);
  }

  private ShardFlag createFlag() {
    return new ShardFlag(acceptors.addCaller().client(), RegisterWorkload.NAMESPACE);
  }
}
