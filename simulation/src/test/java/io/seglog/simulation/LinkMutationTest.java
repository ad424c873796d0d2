package io.seglog.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.simulation.mutation.MutantClassLoader;
import io.seglog.simulation.mutation.SourcePatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Removes each rule of the replication link, and requires the rule's schedule to fail. */
final class LinkMutationTest {
  private static final Path REPOSITORY_ROOT = Path.of(System.getProperty("seglog.home"));
  private static final String SCHEDULES = "io.seglog.replication.SoleFollowerSafetyTest";

  static Stream<Arguments> listMutations() {
    return Stream.of(
        createMutation(
            "leaderDoesNotCommitWithOtherFollowerBeforeRevocation",
            "leader/ReplicatedSegment",
            "if (soleBit != 0) { return Math.min(",
            "if (false) { return Math.min("),
        createMutation(
            "leaderDoesNotCommitWithOtherFollowerBeforeRevocation",
            "leader/ReplicatedSegment",
            "int expectedSoleEntryCount = soleEntryCount;",
            "int expectedSoleEntryCount = soleEntryCount; soleBit = 0;"),
        createMutation(
            "otherFollowerDoesNotConfirmLeadershipBeforeRevocation",
            "leader/ReplicatedSegment",
            "(getCountedMask() & getBit(link))",
            "(streamingMask & getBit(link))"),
        createMutation(
            "revokedFollowerIsNoQuorum",
            "follower/LeaderStream",
            "replica.sole = sole;",
            "replica.sole |= sole;"),
        createMutation(
            "followerIsNoQuorumBeforeItsMissedBatches",
            "leader/FollowerLink",
            "started.addSlot(slot, endOffset);",
            "connection.startEntry(ReplicationFrames.SOLE, slot.index, 0);"
                + " started.addSlot(slot, endOffset);"),
        createMutation(
            "soleFollowerGetsBatchOnlyAfterLeaderSync",
            "leader/ReplicatedSegment",
            "link.getConnection().requireLocalSync();",
            ""),
        createMutation(
            "followerGetsMarkOnlyAfterLeaderSync",
            "leader/ReplicatedSegment",
            "sole.getConnection().requireLocalSync();",
            ""),
        createMutation(
            "restartClearsMark",
            "recovery/FenceQuorum",
            "return hasSoleReply() ||",
            "return hasSoleReply() || replies[1] == Reply.RESTARTED ||"),
        createMutation(
            "leaderDoesNotCommitBeforeSoleFollowerHasOpened",
            "leader/ReplicatedSegment",
            "request.getState().getActiveSegment().getOpensWithSoleFollower()",
            "false"),
        createMutation(
            "emptyReplicaIsNoQuorumAfterRevocation",
            "follower/FollowerReplicas",
            "opensAsSoleFollower(segment) && context.loop().store().findSegment(segmentId) == null",
            "opensAsSoleFollower(segment)"),
        createMutation(
            "oldDiskDoesNotCountAsUnopened",
            "recovery/FenceQuorum",
            "return hasSoleReply() ||",
            "return hasSoleReply() || replies[1] == Reply.RESTARTED ||"),
        createMutation(
            "resumeDoesNotReopenDroppedReplica",
            "leader/FollowerLink",
            "slot.openSequence > response.getLastOpenSequence()",
            "slot.openRequest != null"));
  }

  @ParameterizedTest(name = "[{index}] {0}")
  @MethodSource("listMutations")
  void scheduleDetectsMutation(String scheduleName, SourcePatch patch)
      throws IOException, ClassNotFoundException {
    try (var classLoader = new MutantClassLoader(REPOSITORY_ROOT, patch)) {
      Object schedules = ReflectionSupport.newInstance(classLoader.loadClass(SCHEDULES));
      invokeMethod(schedules, "openSegment");

      assertThatThrownBy(() -> invokeMethod(schedules, scheduleName))
          .isInstanceOf(AssertionError.class)
          .hasMessageMatching("(?is).*expect.*");
    }
  }

  private static void invokeMethod(Object target, String name) {
    ReflectionSupport.invokeMethod(
        ReflectionSupport.findMethod(target.getClass(), name).orElseThrow(), target);
  }

  private static Arguments createMutation(
      String scheduleName, String classPath, String original, String replacement) {
    return Arguments.of(
        scheduleName, new SourcePatch("replication", classPath, original, replacement));
  }
}
