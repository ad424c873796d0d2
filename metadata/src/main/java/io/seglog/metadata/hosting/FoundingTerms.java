package io.seglog.metadata.hosting;

import java.util.random.RandomGenerator;

/**
 * Divides the Raft terms among the generations of a shard, so that everything which orders by term
 * prefers the later one. From the top, a term has the generation's number, 20 random bits that
 * distinguish competing recoveries, and 28 bits for elections. The founding term has 0 in those.
 */
public final class FoundingTerms {
  private static final int ELECTION_BIT_COUNT = 28;
  private static final int RANDOM_BIT_COUNT = 20;

  private FoundingTerms() {}

  public static long getFoundingTerm(long term) {
    return term >>> ELECTION_BIT_COUNT << ELECTION_BIT_COUNT;
  }

  public static int getGeneration(long term) {
    return (int) (term >>> (ELECTION_BIT_COUNT + RANDOM_BIT_COUNT));
  }

  /** Returns a founding term for the generation after that of {@code term}. */
  public static long generateNextTerm(long term, RandomGenerator random) {
    long number = getGeneration(term) + 1L;
    return (number << RANDOM_BIT_COUNT | random.nextLong(1L << RANDOM_BIT_COUNT))
        << ELECTION_BIT_COUNT;
  }
}
