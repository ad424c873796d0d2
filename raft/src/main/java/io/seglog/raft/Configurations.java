package io.seglog.raft;

import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.MemberId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Queries and single-member changes of a {@link Configuration}. */
public final class Configurations {
  /** A single voter on an old disk would be a quorum by itself. */
  private static final int MIN_VOTER_COUNT = 2;

  private Configurations() {}

  /** Returns the voters, followed by the learners. */
  public static List<MemberId> listMembers(Configuration configuration) {
    List<MemberId> members = new ArrayList<>(configuration.getVotersList());
    members.addAll(configuration.getLearnersList());
    return members;
  }

  public static boolean isVoter(Configuration configuration, MemberId member) {
    return configuration.getVotersList().contains(member);
  }

  public static boolean isMember(Configuration configuration, MemberId member) {
    return isVoter(configuration, member) || configuration.getLearnersList().contains(member);
  }

  public static Configuration addLearner(Configuration configuration, MemberId member) {
    return configuration.toBuilder().addLearners(member).build();
  }

  public static Configuration promoteLearner(Configuration configuration, MemberId learner) {
    return removeMember(configuration, learner).toBuilder().addVoters(learner).build();
  }

  public static Configuration removeMember(Configuration configuration, MemberId member) {
    return configuration.toBuilder()
        .clearVoters()
        .addAllVoters(excludeMember(configuration.getVotersList(), member))
        .clearLearners()
        .addAllLearners(excludeMember(configuration.getLearnersList(), member))
        .build();
  }

  static void checkConfiguration(Configuration configuration) {
    List<MemberId> members = listMembers(configuration);
    if (configuration.getVotersCount() < MIN_VOTER_COUNT
        || Set.copyOf(members).size() != members.size()) {
      throw new IllegalArgumentException(
          "configuration={%s} must have distinct members and at least %d voters"
              .formatted(configuration, MIN_VOTER_COUNT));
    }
  }

  /** Checks that each majority of {@code current} intersects each majority of {@code next}. */
  static void checkChange(Configuration current, Configuration next) {
    checkConfiguration(next);
    long commonCount = next.getVotersList().stream().filter(id -> isVoter(current, id)).count();
    long changedVoterCount =
        current.getVotersCount() - commonCount + next.getVotersCount() - commonCount;
    if (changedVoterCount > 1) {
      throw new IllegalArgumentException(
          "changedVoterCount=" + changedVoterCount + " must be at most 1");
    }
  }

  private static List<MemberId> excludeMember(List<MemberId> members, MemberId excluded) {
    return members.stream().filter(member -> !member.equals(excluded)).toList();
  }
}
