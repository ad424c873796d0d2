package io.seglog.replication.fairness;

import org.jspecify.annotations.Nullable;

/** One client connection, as one data loop sees it. Only that loop may use its mutable state. */
public final class AppendSender {
  private final @Nullable String principalName;

  /** Null until the loop first limits its senders. */
  @Nullable Account account;

  // The current request's cost, and the one of its tenants that has the most in flight.
  long requestCost;
  @Nullable Account busiestAccount;
  String busiestTenantName = "";

  /** The cost that the sender's next request is expected to have. */
  long lastRequestCost;

  /** The account in which the sender has resumed, while that cost is reserved there. */
  AppendScheduler.@Nullable Grant grant;

  boolean waiting;
  boolean requestFull;

  /** {@code principalName} is null if security is off. */
  public AppendSender(@Nullable String principalName) {
    this.principalName = principalName;
  }

  /** Returns whether the current request should end, because it is large for the present window. */
  public boolean isRequestFull() {
    return requestFull;
  }

  public @Nullable String getPrincipalName() {
    return principalName;
  }
}
