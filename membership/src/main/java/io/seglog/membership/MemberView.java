package io.seglog.membership;

import java.util.function.Function;

/**
 * Defines a value that is derived from all members. {@link Membership#getView} caches it until a
 * change within {@code scope}, so a request pays nothing per member. Declare it as a constant. The
 * value is shared by all threads, and the parts of its members outside the scope are stale.
 */
public record MemberView<T>(Scope scope, Function<Membership, T> computation) {
  /** The changes that invalidate a view. Each scope includes the previous ones. */
  public enum Scope {
    /** A member is added, lost or removed, or changes its storage id or {@code BrokerInfo}. */
    TOPOLOGY,
    /** A member dies, returns, or changes its incarnation, state or disk state. */
    CONFIRMED_STATUS,
    /** A member is suspected, or refutes that. */
    LIVENESS
  }
}
