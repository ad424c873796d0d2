package io.seglog.transactions;

/**
 * The result of a request that takes effect only if its connection has the expected number.
 *
 * @param nextNumber the number for the connection's next request
 */
public record NumberCheck(boolean isApplied, long nextNumber) {
  /** The number of a connection that has none. */
  public static final long NO_NUMBER = -1;

  /** With this number, InitProducerId fences any owner. */
  public static final long ANY_NUMBER = -2;
}
