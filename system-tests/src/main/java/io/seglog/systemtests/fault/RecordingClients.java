package io.seglog.systemtests.fault;

/** Clients of one protocol that run random operations and record them in a history. */
interface RecordingClients extends AutoCloseable {
  /** Creates the topics, and starts the operations. */
  void startOperations();

  /** Waits until every range has answered a new append. */
  void awaitProgress();

  /** Starts no further operation, and waits for the results of the running ones. */
  void stopOperations();

  /** Reads every range from its start to its committed end. */
  void readAllRanges();

  @Override
  void close();
}
