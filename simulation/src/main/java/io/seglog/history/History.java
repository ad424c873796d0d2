package io.seglog.history;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The operations of all clients of one cluster. It takes about 17 bytes per record.
 *
 * <p>The order of the calls is the real-time order, so record the start of an operation before
 * sending it, and its result after receiving it. Most checks run as results arrive. To end a run,
 * call {@link #beginFinalReads}, read every range from its start, and call {@link #checkHistory}.
 */
public final class History {
  private static final int MAX_VIOLATION_COUNT = 100;

  private final Map<String, TopicHistory> topicsByName = new ConcurrentHashMap<>();
  private final List<Violation> violations = new CopyOnWriteArrayList<>();
  private final AtomicInteger streamCount = new AtomicInteger();
  private final TransactionHistory transactions = new TransactionHistory(this);

  public TransactionHistory getTransactions() {
    return transactions;
  }

  /** Returns the history of all topics that ever have {@code topicName}. */
  public TopicHistory getTopic(String topicName) {
    return topicsByName.computeIfAbsent(topicName, name -> new TopicHistory(this, name));
  }

  /** Requires readers that are opened from now on to read all records known to be committed. */
  public void beginFinalReads() {
    topicsByName.values().forEach(TopicHistory::beginFinalReads);
  }

  /** Runs the checks that need the whole history, and returns {@link #getViolations}. */
  public List<Violation> checkHistory() {
    new TreeMap<>(topicsByName).values().forEach(TopicHistory::checkHistory);
    transactions.checkHistory();
    return getViolations();
  }

  public boolean hasViolations() {
    return !violations.isEmpty();
  }

  /** Returns the violations found so far, up to the first 100. */
  public List<Violation> getViolations() {
    return List.copyOf(violations);
  }

  public void addViolation(Violation.Kind kind, String message) {
    if (violations.size() < MAX_VIOLATION_COUNT) {
      violations.add(new Violation(kind, message));
    }
  }

  /** Records an exception that no fault excuses, with its stack trace. */
  public void addViolation(Throwable cause) {
    var stackTrace = new StringWriter();
    cause.printStackTrace(new PrintWriter(stackTrace));
    addViolation(Violation.Kind.UNEXPECTED_FAILURE, stackTrace.toString());
  }

  int allocateStreamId() {
    return streamCount.incrementAndGet();
  }
}
