package io.seglog.metadata.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Explores every state of one split with three voters. Any voter may restart at any time, also
 * between the writes that found the child, and voter 0 may return to any earlier state of its disk.
 * The parent's log is a committed sequence. The child has one term, two candidates and one write.
 */
final class SplitModelTest {
  private static final int VOTER_COUNT = 3;
  private static final int CANDIDATE_COUNT = 2;

  /** The entries of the parent's log. */
  private static final int UNSPLIT = 0;

  private static final int SPLIT = 1;
  private static final int RELEASED = 2;

  /** The child's log on a voter. A message starts an {@code EMPTY} replica. */
  private static final int ABSENT = 0;

  private static final int EMPTY = 1;
  private static final int TORN = 2;
  private static final int FOUNDED = 3;

  /** The state in which a reply counts. */
  private static final int NO_REPLY = 0;

  private static final int INCOMPLETE = 1;
  private static final int RECOVERING = 2;
  private static final int RECOVERED = 3;

  enum Mutation {
    NONE(""),
    REPLAY_RESETS_CHILD("a candidate without the committed write can win"),
    FOUNDER_ALWAYS_COUNTS("two leaders"),
    FOUNDING_DISCARDS_VOTE("two leaders"),
    SNAPSHOT_OMITS_CHILD("the child never gets a quorum"),
    EMPTY_REPLICA_IS_KEPT("the child never gets a quorum"),
    SNAPSHOT_PRECEDES_HARD_STATE("the child never gets a quorum"),
    RELEASE_AFTER_MAJORITY("the child never gets a quorum"),
    OWNERSHIP_ONLY_AT_ADMISSION("a moved topic is deletable");

    final String violation;

    Mutation(String violation) {
      this.violation = violation;
    }
  }

  /** A field of the state, with one value per voter. Global ones use voter 0. */
  private enum Field {
    PARENT(2, 3),
    RETAINS_CHILD(1, 3),
    CHILD(2, 3),
    VOTE(2, 3),
    HAS_WRITE(1, 3),
    PREDATES_SPLIT(1, 3),
    IS_RECOVERED(1, 3),
    FIRST_GRANT(2, 3),
    SECOND_GRANT(2, 3),
    ACKNOWLEDGEMENT(2, 3),
    LOG(2, 1),
    HAS_ADMITTED_READ(1, 1),
    HAS_DELETED(1, 1);

    final int bitCount;
    final int valueCount;

    Field(int bitCount, int valueCount) {
      this.bitCount = bitCount;
      this.valueCount = valueCount;
    }
  }

  private static final int[] SHIFTS =
      Arrays.stream(Field.values())
          .mapToInt(field ->
              Arrays.stream(Field.values())
                  .filter(other -> other.compareTo(field) < 0)
                  .mapToInt(other -> other.bitCount * other.valueCount)
                  .sum())
          .toArray();

  @ParameterizedTest
  @EnumSource(Mutation.class)
  void findsViolationOnlyWithMutation(Mutation mutation) {
    assertThat(new Model(mutation).findViolation()).isEqualTo(mutation.violation);
  }

  private record State(long bits) {
    int getValue(Field field, int voter) {
      return (int) (bits >>> computeShift(field, voter)) & ((1 << field.bitCount) - 1);
    }

    State withValue(Field field, int voter, int value) {
      return new State(
          bits ^ ((long) (getValue(field, voter) ^ value) << computeShift(field, voter)));
    }

    boolean isSet(Field field, int voter) {
      return getValue(field, voter) != 0;
    }

    int getReplyState(int voter) {
      if (getValue(Field.CHILD, voter) != FOUNDED) {
        return INCOMPLETE;
      }
      return isSet(Field.IS_RECOVERED, voter) ? RECOVERED : RECOVERING;
    }

    State restartVoter(int voter) {
      return withValue(Field.IS_RECOVERED, voter, 0)
          .withValue(Field.PREDATES_SPLIT, voter, isSet(Field.LOG, 0) ? 0 : 1);
    }

    State recordReply(Field field, int voter) {
      return withValue(field, voter, Math.max(getValue(field, voter), getReplyState(voter)));
    }

    boolean hasQuorum(Field replies) {
      return isQuorum(voter -> getValue(replies, voter));
    }

    @SuppressWarnings("EnumOrdinal")
    private static int computeShift(Field field, int voter) {
      return SHIFTS[field.ordinal()] + voter * field.bitCount;
    }
  }

  /** The rule of {@code io.seglog.raft.Quorum}. */
  private static boolean isQuorum(IntUnaryOperator replies) {
    return countVoters(voter -> replies.applyAsInt(voter) == RECOVERED) >= 2
        || (countVoters(voter -> replies.applyAsInt(voter) >= RECOVERING) >= 2
            && countVoters(voter -> replies.applyAsInt(voter) == NO_REPLY) == 0);
  }

  private static int countVoters(IntPredicate filter) {
    int count = 0;
    for (int voter = 0; voter < VOTER_COUNT; voter++) {
      count += filter.test(voter) ? 1 : 0;
    }
    return count;
  }

  private static final class Model {
    private final Mutation mutation;
    private final Set<State> visited = new HashSet<>();
    private final Queue<State> frontier = new ArrayDeque<>();

    Model(Mutation mutation) {
      this.mutation = mutation;
    }

    /** Returns the mutation's expected violation if it is reachable, and otherwise any other. */
    String findViolation() {
      addState(new State(0).restartVoter(0).restartVoter(1).restartVoter(2));
      String otherViolation = "";
      while (!frontier.isEmpty()) {
        State state = frontier.remove();
        String violation = checkState(state);
        if (violation.isEmpty()) {
          addSuccessors(state);
        } else if (violation.equals(mutation.violation)) {
          return violation;
        } else {
          otherViolation = violation;
        }
      }
      return otherViolation;
    }

    private String checkState(State state) {
      if (state.isSet(Field.HAS_DELETED, 0)) {
        return "a moved topic is deletable";
      }
      if (state.hasQuorum(Field.FIRST_GRANT) && state.hasQuorum(Field.SECOND_GRANT)) {
        return "two leaders";
      }
      if (state.hasQuorum(Field.ACKNOWLEDGEMENT)
          && isQuorum(voter ->
              state.isSet(Field.HAS_WRITE, voter) ? NO_REPLY : state.getReplyState(voter))) {
        return "a candidate without the committed write can win";
      }
      IntPredicate canComplete =
          voter ->
              state.getValue(Field.CHILD, voter) == FOUNDED
                  || canFound(state, voter)
                  || (state.getValue(Field.PARENT, voter) == UNSPLIT
                      && state.getValue(Field.LOG, 0) <= SPLIT
                      && canFound(applySplit(state, voter), voter));
      return countVoters(canComplete) < 2 ? "the child never gets a quorum" : "";
    }

    private void addSuccessors(State state) {
      int log = state.getValue(Field.LOG, 0);
      if (log == UNSPLIT) {
        addState(state.withValue(Field.LOG, 0, SPLIT));
        addState(state.withValue(Field.HAS_ADMITTED_READ, 0, 1));
        return;
      }
      if (state.isSet(Field.HAS_ADMITTED_READ, 0)) {
        boolean isAnswered = mutation == Mutation.OWNERSHIP_ONLY_AT_ADMISSION;
        addState(
            state
                .withValue(Field.HAS_ADMITTED_READ, 0, 0)
                .withValue(Field.HAS_DELETED, 0, isAnswered ? 1 : 0));
        return;
      }
      if (state.hasQuorum(Field.ACKNOWLEDGEMENT)
          && (mutation == Mutation.RELEASE_AFTER_MAJORITY
              || countVoters(voter -> state.getValue(Field.ACKNOWLEDGEMENT, voter) >= RECOVERING)
                  == VOTER_COUNT)) {
        addState(state.withValue(Field.LOG, 0, RELEASED));
      }
      addRollbacks(state);
      for (int voter = 0; voter < VOTER_COUNT; voter++) {
        addState(state.restartVoter(voter));
        addParentSteps(state, voter, log);
        addChildSteps(state, voter);
      }
    }

    /** An old disk lacks a suffix of the write, the vote, the child and the split. */
    private void addRollbacks(State state) {
      State old = state.restartVoter(0).withValue(Field.HAS_WRITE, 0, 0);
      addState(old);
      old = old.withValue(Field.VOTE, 0, 0);
      addState(old);
      old = old.withValue(Field.CHILD, 0, ABSENT);
      addState(old);
      addState(old.withValue(Field.PARENT, 0, UNSPLIT).withValue(Field.RETAINS_CHILD, 0, 0));
    }

    private void addParentSteps(State state, int voter, int log) {
      int applied = state.getValue(Field.PARENT, voter);
      if (applied == UNSPLIT) {
        addState(applySplit(state, voter));
      }
      if (applied < log) {
        // Installs a snapshot, or applies the release.
        boolean hasChild = log == SPLIT && mutation != Mutation.SNAPSHOT_OMITS_CHILD;
        addState(
            state
                .withValue(Field.PARENT, voter, log)
                .withValue(Field.RETAINS_CHILD, voter, hasChild ? 1 : 0));
      }
      if (canFound(state, voter)) {
        State founded =
            state
                .withValue(Field.CHILD, voter, FOUNDED)
                .withValue(Field.HAS_WRITE, voter, 0)
                .withValue(
                    Field.IS_RECOVERED,
                    voter,
                    mutation == Mutation.FOUNDER_ALWAYS_COUNTS
                        ? 1
                        : state.getValue(Field.PREDATES_SPLIT, voter));
        addState(
            mutation == Mutation.FOUNDING_DISCARDS_VOTE
                ? founded.withValue(Field.VOTE, voter, 0)
                : founded);
        int tornChild = mutation == Mutation.SNAPSHOT_PRECEDES_HARD_STATE ? TORN : EMPTY;
        addState(state.withValue(Field.CHILD, voter, tornChild).restartVoter(voter));
      }
    }

    private void addChildSteps(State state, int voter) {
      State contacted =
          state.isSet(Field.CHILD, voter) ? state : state.withValue(Field.CHILD, voter, EMPTY);
      for (int index = 0; index < CANDIDATE_COUNT; index++) {
        // Voter 0 is no candidate, so that it can vote twice after a rollback.
        int candidate = index + 1;
        Field grants = index == 0 ? Field.FIRST_GRANT : Field.SECOND_GRANT;
        boolean isCampaigning =
            voter == candidate
                ? state.getValue(Field.CHILD, voter) == FOUNDED
                : state.isSet(grants, candidate);
        int vote = state.getValue(Field.VOTE, voter);
        if (isCampaigning && (vote == 0 || vote == candidate)) {
          addState(contacted.withValue(Field.VOTE, voter, candidate).recordReply(grants, voter));
        }
        if (state.hasQuorum(grants)) {
          addState(
              state
                  .withValue(Field.CHILD, voter, FOUNDED)
                  .withValue(Field.HAS_WRITE, voter, 1)
                  .recordReply(Field.ACKNOWLEDGEMENT, voter));
        }
      }
    }

    private static State applySplit(State state, int voter) {
      return state.withValue(Field.PARENT, voter, SPLIT).withValue(Field.RETAINS_CHILD, voter, 1);
    }

    private boolean canFound(State state, int voter) {
      int child = state.getValue(Field.CHILD, voter);
      return state.isSet(Field.RETAINS_CHILD, voter)
          && (child == ABSENT
              || (child == EMPTY && mutation != Mutation.EMPTY_REPLICA_IS_KEPT)
              || mutation == Mutation.REPLAY_RESETS_CHILD);
    }

    private void addState(State state) {
      if (visited.add(state)) {
        frontier.add(state);
      }
    }
  }
}
