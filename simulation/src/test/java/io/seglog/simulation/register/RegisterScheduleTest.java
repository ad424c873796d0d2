package io.seglog.simulation.register;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.simulation.mutation.MutantClassLoader;
import io.seglog.simulation.mutation.SourcePatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RegisterScheduleTest {
  private static final Path REPOSITORY_ROOT = Path.of(System.getProperty("seglog.home"));
  private static final long MAX_MUTANT_SEED = 100;

  static LongStream generateSeeds(long defaultCount) {
    long firstSeed = Long.getLong("simulation.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seeds", defaultCount));
  }

  static Stream<Arguments> listMutations() {
    return Stream.of(
        createMutation(
            "Accept ignores the promise",
            "state/RegisterTable",
            "isPreempted(operation.getAccept().getVersion().getBallot(), entry)",
            "isPreempted(operation.getAccept().getVersion().getBallot(), null) && entry == null"),
        createMutation(
            "Accept ignores the sequence",
            "state/RegisterTable",
            "return isSuperseded",
            "return false"),
        createMutation(
            "a writer keeps its ballot after a timeout",
            "register/UpdateQueue",
            "} else if (isCached && result.hasErrorCode(QuorumCall.PREEMPTED)) {",
            "} else if (!result.hasErrorCode(QuorumCall.PREEMPTED)) { cache.addValue(key,"
                + " previous); handleFailure(batch, result.getFailure()); } else if (isCached) {"),
        createMutation(
            "a read skips the write-back",
            "register/Proposer",
            "reply.getAccepted().getVersion().equals(value.getVersion())",
            "true"),
        createMutation(
            "a purge follows two acceptors",
            "register/QuorumCall",
            "granted.size() == acceptors.shardIds().size()",
            "granted.size() == acceptors.quorumSize()"),
        createMutation(
            "a purge keeps the floor",
            "state/RegisterTable",
            "floor = Registers.selectHigherBallot(floor, entry.getPromise());",
            ""),
        createMutation(
            "a recovered shard skips the rebuild",
            "state/RegisterTable",
            "generationNumber > 0 && !rebuiltIntervals.contains(interval)",
            "false"),
        createMutation(
            "a rebuild copies the highest version",
            "register/IntervalRebuilder",
            "chooseValue(key, attemptDone)",
            "proposer.callQuorum(peers, Proposer.createOperation(key, true).setRead(true), read ->"
                + " attemptDone.accept(read.map(replies -> replies.stream()"
                + ".map(RegisterReply::getAccepted).max(java.util.Comparator.comparing("
                + "RegisterValue::getVersion, Registers.VERSION_ORDER)).orElseThrow())))"),
        createMutation(
            "a quorum ignores generations",
            "register/QuorumCall",
            "knownGenerations.getOrDefault(reply.getShardId(), 0L)",
            "0L"));
  }

  @Test
  void staysLinearizableUnderMessageFaultsAndRecoveries() {
    assertThat(findViolation(new RegisterSchedule(), generateSeeds(100))).isEmpty();
  }

  @ParameterizedTest(name = "lostShardCount={0}")
  @ValueSource(ints = {2, 3})
  void staysLinearizableWhileSeveralAcceptorsRebuild(int lostShardCount) {
    assertThat(
            findViolation(
                seed -> RegisterSchedule.runSchedule(seed, lostShardCount), generateSeeds(50)))
        .isEmpty();
  }

  @Test
  void refusesAcceptThatWasPreparedBeforeRecovery() {
    assertThat(new LateAcceptSchedule().apply(1)).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listMutations")
  void detectsMutation(String description, SourcePatch patch)
      throws IOException, ReflectiveOperationException {
    try (var classLoader = new MutantClassLoader(REPOSITORY_ROOT, patch)) {
      Optional<String> violation = loadSchedule(classLoader, LateAcceptSchedule.class).apply(1);
      if (violation.isEmpty()) {
        violation =
            findViolation(
                loadSchedule(classLoader, RegisterSchedule.class),
                LongStream.rangeClosed(1, MAX_MUTANT_SEED));
      }
      assertThat(violation).as(description).isPresent();
    }
  }

  @SuppressWarnings("unchecked") // It is a copy of scheduleClass.
  private static LongFunction<Optional<String>> loadSchedule(
      ClassLoader classLoader, Class<? extends LongFunction<Optional<String>>> scheduleClass)
      throws ReflectiveOperationException {
    return classLoader
        .loadClass(scheduleClass.getName())
        .asSubclass(LongFunction.class)
        .getConstructor()
        .newInstance();
  }

  private static Optional<String> findViolation(
      LongFunction<Optional<String>> schedule, LongStream seeds) {
    return seeds.mapToObj(schedule).flatMap(Optional::stream).findFirst();
  }

  private static Arguments createMutation(
      String description, String classPath, String original, String replacement) {
    return Arguments.of(description, new SourcePatch("metadata", classPath, original, replacement));
  }
}
