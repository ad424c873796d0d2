package io.seglog.server.degradation;

import io.seglog.membership.Member;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.Hashes;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Degradation;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.MeasureBrokersRequest;
import io.seglog.protocol.message.MeasureBrokersResponse;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The few peers that measure the local broker. Each compares it with a reference broker and with
 * itself, so a delay that the observer, the path or the whole cluster causes blames nobody.
 */
final class ObserverPanel {
  private static final int MAX_OBSERVER_COUNT = 3;
  private static final int MIN_VOTE_COUNT = 2;
  private static final long TIMEOUT_NANOS =
      ProbeService.SERIES_NANOS + 3 * ProbeSeries.TIMEOUT_NANOS;

  private final RpcNode rpc;
  private final MembershipService membership;
  private final Map<Integer, ObserverHistory> historiesByObserverId = new TreeMap<>();
  private int screeningIndex;

  ObserverPanel(RpcNode rpc, MembershipService membership) {
    this.rpc = rpc;
    this.membership = membership;
  }

  /**
   * Asks one observer after another on successive calls, which also keeps a connection to each open
   * for the time when new ones fail. Reports whether all observers should measure.
   */
  void screenBroker(boolean singleProbe, Consumer<Boolean> callback) {
    List<Member> observers = selectObservers();
    if (observers.isEmpty()) {
      callback.accept(false);
      return;
    }
    screeningIndex = (screeningIndex + 1) % observers.size();
    requestSample(observers.get(screeningIndex), singleProbe, callback);
  }

  /** Asks all observers, and reports whether enough of them have just found the broker suspect. */
  void measureBroker(Consumer<Boolean> callback) {
    FanOut.<Member, Boolean>collectValues(
        selectObservers(),
        (observer, done) -> requestSample(observer, /* singleProbe= */ false, done),
        votes -> callback.accept(votes.stream().filter(vote -> vote).count() >= MIN_VOTE_COUNT));
  }

  void clearSamples() {
    historiesByObserverId.values().forEach(ObserverHistory::clearSamples);
  }

  boolean hasMajority(Predicate<ObserverHistory> vote) {
    return historiesByObserverId.values().stream().filter(vote).count() >= MIN_VOTE_COUNT;
  }

  /** Returns the lowest delay among the references of the observers' latest samples, or 0. */
  long getCommonDelayNanos() {
    return historiesByObserverId.values().stream()
        .mapToLong(ObserverHistory::getLatestReferenceNanos)
        .filter(delayNanos -> delayNanos > 0)
        .min()
        .orElse(0);
  }

  long getMaxDistanceNanos() {
    return historiesByObserverId.values().stream()
        .mapToLong(ObserverHistory::getDistanceNanos)
        .max()
        .orElse(0);
  }

  /** Requires that some observer finds the broker slow. */
  Degradation describeDegradation() {
    List<ObserverHistory> slowHistories =
        historiesByObserverId.values().stream()
            .filter(ObserverHistory::isSlow)
            .sorted(Comparator.comparingLong(history -> history.findBestSample().delayNanos()))
            .toList();
    ObserverHistory median = slowHistories.get((slowHistories.size() - 1) / 2);
    return Degradation.newBuilder()
        .setDelayMillis(convertToMillis(median.findBestSample().delayNanos()))
        .setWriteWaitMillis(convertToMillis(median.findBestSample().writeWaitNanos()))
        .setReferenceDelayMillis(convertToMillis(median.getMaxReferenceNanos()))
        .setSlowObserverCount(slowHistories.size())
        .setObserverCount(historiesByObserverId.size())
        .build();
  }

  private static int convertToMillis(long durationNanos) {
    return Math.clamp(TimeUnit.NANOSECONDS.toMillis(durationNanos), 0, Short.MAX_VALUE);
  }

  /** Returns no observer if too few peers are alive for a majority. The last verdict then stays. */
  private List<Member> selectObservers() {
    List<Member> observers = streamCandidates(/* seed= */ 0).limit(MAX_OBSERVER_COUNT).toList();
    if (observers.size() < MIN_VOTE_COUNT) {
      return List.of();
    }
    historiesByObserverId.keySet().retainAll(observers.stream().map(Member::getBrokerId).toList());
    return observers;
  }

  /** Returns the live peers in an order that depends on {@code seed}, the degraded ones last. */
  private Stream<Member> streamCandidates(int seed) {
    long hash = Hashes.mixBits(((long) membership.getLocalMember().getBrokerId() << 32) + seed);
    return membership.getPlacement().listPeers().stream()
        .filter(peer -> peer.liveness() == Liveness.ALIVE)
        .sorted(
            Comparator.comparing(Member::isDegraded)
                .thenComparingLong(
                    peer -> Hashes.computeRendezvousScore(hash, peer.getBrokerId())));
  }

  /**
   * Prefers a broker that shares the local one's path from the observer, but not its rack. {@code
   * referenceIndex} is cyclic among the equally suitable ones.
   */
  private Member selectReference(Member observer, int referenceIndex) {
    String rack = membership.getLocalMember().info().getRack();
    Comparator<Member> suitability =
        Comparator.comparing(Member::isDegraded).thenComparing(peer -> !isInLocalDatacenter(peer));
    List<Member> candidates =
        streamCandidates(observer.getBrokerId() + 1)
            .filter(peer -> peer.getBrokerId() != observer.getBrokerId())
            .sorted(suitability.thenComparing(peer -> peer.info().getRack().equals(rack)))
            .toList();
    long suitableCount =
        candidates.stream()
            .filter(peer -> suitability.compare(peer, candidates.getFirst()) == 0)
            .count();
    return candidates.get(Math.floorMod(referenceIndex, (int) suitableCount));
  }

  private boolean isInLocalDatacenter(Member peer) {
    return peer.info().getDatacenter().equals(membership.getLocalMember().info().getDatacenter());
  }

  /** A failed call is no evidence, because the observer may have failed or be cut off. */
  private void requestSample(Member observer, boolean singleProbe, Consumer<Boolean> callback) {
    ObserverHistory history =
        historiesByObserverId.computeIfAbsent(observer.getBrokerId(), _ -> new ObserverHistory());
    Member reference = selectReference(observer, history.getReferenceIndex());
    // Within one data center, and so without any configured, distances are unknown.
    boolean isEquallyDistant = isInLocalDatacenter(reference) && !isInLocalDatacenter(observer);
    rpc.call(
        Endpoint.ofControlLoop(observer.info()),
        DegradationMethods.MEASURE_BROKERS,
        MeasureBrokersRequest.newBuilder()
            .setSubjectId(membership.getLocalMember().getBrokerId())
            .setReferenceId(reference.getBrokerId())
            .setSingleProbe(singleProbe)
            .build(),
        TIMEOUT_NANOS,
        (Result<MeasureBrokersResponse> result) -> {
          if (result.isSuccess()) {
            history.addSample(history.createSample(result.getValue(), isEquallyDistant));
          }
          callback.accept(result.isSuccess() && history.isLatestSampleSuspect());
        });
  }
}
