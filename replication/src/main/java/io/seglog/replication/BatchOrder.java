package io.seglog.replication;

/**
 * What the caller of an append knows about the earlier batches that the producer of a batch may
 * still send.
 */
public enum BatchOrder {
  /** The producer handles sequence errors itself. */
  UNCHECKED,
  /** There is none, so a producer without state may start at this batch's sequence. */
  OLDEST,
  /** There are at most four, so storing the batch evicts none of them from the producer state. */
  WITHIN_WINDOW,
  /** Any number may be unanswered on other connections, so the batch must not be stored yet. */
  MAY_OVERTAKE
}
