package io.seglog.groups.coordinator;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.Rendezvous;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Chooses each group's coordinator by rendezvous hashing over the member table. Brokers may
 * disagree for a while, so no guarantee depends on the choice.
 *
 * @param isJoined whether the member table is complete; before that, this broker would win every
 *     group
 */
public record CoordinatorLocator(
    Membership membership, BooleanSupplier isJoined, IsolationDetector isolation) {
  /** Fails while this broker is isolated, which makes a client look for another coordinator. */
  public Result<Empty> checkConnected() {
    return isolation.isIsolated()
        ? Result.ofFailure(
            ErrorCode.NOT_COORDINATOR,
            "the broker reaches neither a majority of the brokers nor any shard")
        : Result.DONE;
  }

  public Result<Member> findCoordinator(String group) {
    Failure invalidName = OperationValidator.validateGroup(group);
    if (invalidName != null) {
      return Result.ofFailure(invalidName);
    }
    if (!isJoined.getAsBoolean()) {
      return Result.ofFailure(ErrorCode.NOT_COORDINATOR, "the broker is joining the cluster");
    }
    return Result.ofValue(Rendezvous.selectCoordinator(membership, hashGroup(group)));
  }

  /** Succeeds if this broker is the coordinator of {@code group}. */
  public Result<Empty> checkLocalCoordinator(String group) {
    return findCoordinator(group)
        .flatMap(coordinator ->
            isLocal(coordinator)
                ? Result.DONE
                : Result.ofFailure(
                    ErrorCode.NOT_COORDINATOR,
                    "broker %d coordinates group %s"
                        .formatted(coordinator.getBrokerId(), Failures.quoteText(group))));
  }

  /**
   * Returns the live brokers that would coordinate {@code group} if they were active, and with
   * {@code includesNext} the one that would without this broker.
   */
  List<Member> listFormerCoordinators(String group, boolean includesNext) {
    long groupHash = hashGroup(group);
    long localScore = Rendezvous.computeScore(groupHash, membership.getLocalMember());
    Comparator<Member> byScore =
        Comparator.comparingLong(member -> Rendezvous.computeScore(groupHash, member));
    List<Member> others =
        membership.listMembers().stream()
            .filter(member -> !member.isDead() && !isLocal(member))
            .toList();
    return Stream.concat(
            others.stream()
                .filter(member -> Rendezvous.computeScore(groupHash, member) > localScore)
                .sorted(byScore),
            others.stream()
                .filter(member ->
                    includesNext && Rendezvous.computeScore(groupHash, member) < localScore)
                .max(byScore)
                .stream())
        .toList();
  }

  public boolean isLocal(Member member) {
    return member.getBrokerId() == membership.getLocalMember().getBrokerId();
  }

  static long hashGroup(String group) {
    return Hashes.mixBits(TopicNames.hashName(group));
  }
}
