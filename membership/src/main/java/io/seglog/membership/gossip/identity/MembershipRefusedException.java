package io.seglog.membership.gossip.identity;

/** This process must not be a member of the cluster. The message tells the operator what to do. */
public final class MembershipRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MembershipRefusedException(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
