package io.seglog.membership;

import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.BrokerState;
import io.seglog.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The member table. Thread-safe; an update takes effect later, on the control loop. */
public interface Membership {
  int MAX_FAILOVER_SLOWDOWN = 3;

  /** A shorter delay makes no link slow, and no broker degraded. */
  long MIN_SLOW_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  Member getLocalMember();

  /** Returns whether this broker has reached its limit on the state that clients create. */
  default boolean isMemoryExhausted() {
    return getLocalMember().load().getMemoryExhausted();
  }

  /** Returns the newest known incarnation of a broker, dead or alive. */
  @Nullable Member findMember(int brokerId);

  default boolean isDegraded(int brokerId) {
    Member member = findMember(brokerId);
    return member != null && member.isDegraded();
  }

  default boolean isUnconnectable(int brokerId) {
    Member member = findMember(brokerId);
    return member != null && member.load().getUnconnectable();
  }

  /**
   * Returns an immutable list in broker id order, including the local and the dead members. It may
   * copy the table, so a request should use {@link #getView} instead.
   */
  List<Member> listMembers();

  default int getMemberCount() {
    return listMembers().size();
  }

  /** Returns the number of members that are not dead. */
  default int getLiveCount() {
    return getView(MemberViews.LIVE).size();
  }

  default <T> T getView(MemberView<T> view) {
    return view.computation().apply(this);
  }

  /** Returns whether most of the members that are not lost are not dead. */
  default boolean hasLiveMajority() {
    int liveCount = getLiveCount();
    return 2 * liveCount > getMemberCount() || 2 * liveCount > getView(MemberViews.CURRENT).size();
  }

  /**
   * Returns whether the storage id of {@code broker} is excluded for good, because an operator
   * declared it lost or its broker returned with a new one. Once true, it stays true.
   */
  boolean isLost(BrokerIdentity broker);

  /** Returns the topic defaults and storage quotas that have reached this broker. */
  default ClusterSettings getClusterSettings() {
    return ClusterSettings.EMPTY;
  }

  /** Returns false while the table holds only persisted hints, which may be of any age. */
  boolean isReady();

  /** Returns false until the data directory has been a member of an initialized cluster. */
  default boolean isAdmitted() {
    return true;
  }

  /**
   * Runs {@code listener} on {@code eventLoop} when a member joins, is declared lost, or changes
   * its identity, liveness, state or disk state. Other load changes are not reported.
   */
  void addListener(EventLoop eventLoop, Consumer<Member> listener);

  /**
   * As {@link #addListener}, but ignores suspicions and their refutations, which are frequent just
   * when brokers have no CPU time to spare.
   */
  default void addConfirmedChangeListener(EventLoop eventLoop, Runnable listener) {
    addListener(eventLoop, _ -> listener.run());
  }

  /**
   * Returns whether no other member has been heard for several probes. A broker that is cut off
   * alone knows this long before it considers the others dead.
   */
  default boolean areAllPeersSilent() {
    return false;
  }

  /** Runs {@code listener} on the control loop when {@link #areAllPeersSilent} changes. */
  default void addSilenceListener(Runnable listener) {}

  /** Returns 0 normally, and up to 3 while live brokers keep being suspected. */
  default int getCongestionLevel() {
    return 0;
  }

  /** Returns the factor by which congestion extends the timeouts that start a failover. */
  default int getFailoverSlowdown() {
    return Math.min(1 + getCongestionLevel(), MAX_FAILOVER_SLOWDOWN);
  }

  /** Reports that a connection to a broker was refused or is silent, so that it is probed now. */
  void reportUnreachable(int brokerId);

  /** Reports that a frame to a follower took, or has so far taken, {@code delayNanos}. */
  default void reportSlowLink(int brokerId, long delayNanos) {}

  void setLocalState(BrokerState state);

  void setLocalLoad(BrokerLoad load);
}
