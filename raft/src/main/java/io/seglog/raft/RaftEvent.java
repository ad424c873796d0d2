package io.seglog.raft;

/** The infrequent paths of a {@link RaftNode}, for metrics and for test coverage. */
public enum RaftEvent {
  PRE_VOTES("Pre-vote rounds started."),
  ELECTIONS("Elections started."),
  ELECTIONS_WON("Elections won."),
  FALLBACK_ELECTIONS_WON("Elections won with all voters, for lack of a recovered majority."),
  QUORUM_LOSSES("Leaders that stepped down because no quorum answered."),
  LEADERSHIP_TRANSFERS("Leadership transfers started."),
  RECOVERIES("Members that applied their Rejoin entry."),
  LOG_TRUNCATIONS("Conflicting log suffixes discarded."),
  FOLLOWER_LOG_REGRESSIONS("Followers that lacked entries which they had acknowledged."),
  SNAPSHOTS_CREATED("Snapshots created to compact the log."),
  SNAPSHOTS_INSTALLED("Snapshots received from a leader."),
  CONFIGURATION_CHANGES("Configuration changes proposed.");

  private final String description;

  RaftEvent(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
