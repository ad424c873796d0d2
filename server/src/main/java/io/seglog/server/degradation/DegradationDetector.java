package io.seglog.server.degradation;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.membership.gossip.MembershipService;
import io.seglog.protocol.message.BrokerLoad;
import io.seglog.protocol.message.Degradation;
import io.seglog.protocol.message.ReportSlowLinkRequest;
import io.seglog.runtime.Cancellable;
import io.seglog.runtime.Clock;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the local broker's observers measure it, and applies their verdict. A slow
 * replication link does not show which end causes it, so it only starts measurements of both.
 */
public final class DegradationDetector {
  private static final Logger LOG = LoggerFactory.getLogger(DegradationDetector.class);

  /** Each of three observers is called before its pooled connection is idle for 30 s. */
  private static final long SCREENING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);

  /** Keeps a verdict within 10 s even if earlier delays have raised the tolerated one. */
  private static final long DELAY_SCREENING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Once the references have been slow for this long, screenings are as rare as without delays. */
  private static final long LASTING_COMMON_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A host mostly loses CPU time for only seconds, so pauses degrade a broker once the delays of
   * its slow measurements add up to this, or after {@code MAX_PAUSED_SLOW_COUNT} of them.
   */
  private static final long MIN_PAUSED_DELAY_SUM_MILLIS = 500;

  private static final int MAX_PAUSED_SLOW_COUNT = 7;

  /** The timers of a paused broker are late by at least this part of its delay. */
  private static final double MIN_PAUSE_SHARE = 0.5;

  private static final long TIMER_SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** The pause between measurements of a broker that is degraded or unconnectable. */
  private static final long MEASUREMENT_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A link must be this much slower than before the last measurements to start one at once. */
  private static final double LINK_DELAY_GROWTH = 1.5;

  /** A broker that is slow from its own load gets this many measurements to finish or shed it. */
  private static final int BUSY_LEADER_SLOW_COUNT = 10;

  /** Each measurement of a saturated loop takes seconds, so its wait is also limited in time. */
  private static final long MAX_OWN_WORK_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int BUSY_LEADER_FACTOR = 2;
  private static final long MIN_BUSY_BYTES_PER_SECOND = 1 << 20;

  /** A JVM that compiles for this share of the time still runs much of its work uncompiled. */
  private static final double MIN_WARM_UP_COMPILATION_SHARE = 0.05;

  /** Of a broker and its peers, at most one in this many is degraded. */
  private static final int DEGRADED_SHARE_DIVISOR = 3;

  /** Most ranges are handed over this long after a verdict, which is published within a second. */
  private static final long HANDOVER_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Broker broker;
  private final RpcNode rpc;
  private final MembershipService membership;
  private final Clock clock;
  private final ObserverPanel panel;
  private final DegradedState state;
  private final LongAdder degradationCount;
  private final LongAdder measurementCount;
  private boolean measuring;
  private long lastEndNanos;
  private int consecutiveSlowCount;
  private long seriesStartNanos;
  private long seriesStartCompilationNanos;

  /** The longest delay of a timer since the last series of measurements started. */
  private long timerDelayNanos;

  /** The references' delay in the last series. */
  private long commonDelayNanos;

  /** The end of the first series since which {@code commonDelayNanos} has been long. */
  private long commonDelayStartNanos;

  /** The longest delay of a link of this broker since the last series of measurements started. */
  private long linkDelayNanos;

  /** The smoothed {@code linkDelayNanos} of the earlier series. */
  private long toleratedLinkDelayNanos;

  /** {@code syncNanos} returns the recent duration of a synced write to the local disk. */
  public DegradationDetector(Broker broker, LongSupplier syncNanos) {
    this.broker = broker;
    rpc = broker.controlLoop().rpc();
    membership = broker.controlLoop().membership();
    clock = rpc.getEnvironment().clock();
    panel = new ObserverPanel(rpc, membership);
    state = new DegradedState(clock);
    lastEndNanos = clock.getNanoTime();
    commonDelayStartNanos = lastEndNanos;
    degradationCount =
        rpc.getEnvironment()
            .metrics()
            .registerCounter("degradations", "Times that this broker became degraded.");
    measurementCount =
        rpc.getEnvironment()
            .metrics()
            .registerCounter(
                "degradation_measurements", "Times that all observers measured this broker.");
    ProbeService.registerMethods(broker, syncNanos);
    rpc.registerNotice(
        DegradationMethods.REPORT_SLOW_LINK, request -> recordLinkDelay(request.getDelayNanos()));
  }

  /** Starts a measurement if one is due, and writes the current verdict to {@code load}. */
  public void sampleDegradation(BrokerLoad.Builder load) {
    membership.takeSlowLinkDelays().forEach(this::reportSlowLink);
    if (state.getDegradation() != null && !canPeersTakeLoad()) {
      LOG.info("This broker takes load again, because too few other brokers can.");
      state.clearDegradation();
    }
    if (!measuring && membership.isReady()) {
      startMeasurementIfDue();
    }
    load.setUnconnectable(panel.hasMajority(ObserverHistory::isUnconnectable));
    if (state.getDegradation() != null) {
      load.setDegradation(state.getDegradation());
    }
  }

  /**
   * A single probe misses pauses, because it follows a request and a ping of the running broker.
   */
  public void recordTimerDelay(long delayNanos) {
    timerDelayNanos = Math.max(timerDelayNanos, delayNanos);
  }

  private void reportSlowLink(int followerId, long delayNanos) {
    Member follower = membership.findMember(followerId);
    if (follower != null
        && follower.acceptsLoad()
        && delayNanos >= panel.getMaxDistanceNanos() + Membership.MIN_SLOW_DELAY_NANOS) {
      recordLinkDelay(delayNanos);
      rpc.call(
          Endpoint.ofControlLoop(follower.info()),
          DegradationMethods.REPORT_SLOW_LINK,
          ReportSlowLinkRequest.newBuilder().setDelayNanos(delayNanos).build(),
          ProbeSeries.TIMEOUT_NANOS,
          _ -> {});
    }
  }

  private void recordLinkDelay(long delayNanos) {
    linkDelayNanos = Math.max(linkDelayNanos, delayNanos);
  }

  private void startMeasurementIfDue() {
    long pauseNanos = clock.getNanoTime() - lastEndNanos;
    boolean hasSeenDelay = linkDelayNanos > 0 || timerDelayNanos >= Membership.MIN_SLOW_DELAY_NANOS;
    boolean areAllSlow = lastEndNanos - commonDelayStartNanos >= LASTING_COMMON_DELAY_NANOS;
    if (state.getDegradation() != null || panel.hasMajority(ObserverHistory::isUnconnectable)) {
      if (pauseNanos >= MEASUREMENT_PAUSE_NANOS) {
        measureBroker();
      }
    } else if (!state.isSuppressed()
        && (double) linkDelayNanos > LINK_DELAY_GROWTH * (double) toleratedLinkDelayNanos
        && (!areAllSlow || ObserverHistory.exceedsReference(linkDelayNanos, commonDelayNanos))) {
      startSeries();
      measureBroker();
    } else if (pauseNanos
        >= (hasSeenDelay && !areAllSlow
            ? DELAY_SCREENING_INTERVAL_NANOS
            : SCREENING_INTERVAL_NANOS)) {
      startSeries();
      panel.screenBroker(
          /* singleProbe= */ !hasSeenDelay,
          isSuspect -> {
            if (isSuspect) {
              measureBroker();
            } else {
              endMeasurements();
            }
          });
    }
  }

  private void startSeries() {
    measuring = true;
    consecutiveSlowCount = 0;
    seriesStartNanos = clock.getNanoTime();
    seriesStartCompilationNanos = broker.context().host().getCompilationNanos();
    toleratedLinkDelayNanos = (toleratedLinkDelayNanos + linkDelayNanos) / 2;
    linkDelayNanos = 0;
    timerDelayNanos = 0;
    panel.clearSamples();
  }

  private void measureBroker() {
    measuring = true;
    measurementCount.increment();
    Cancellable timerSampling = startTimerSampling();
    panel.measureBroker(isSuspect -> {
      timerSampling.cancel();
      consecutiveSlowCount = isSuspect ? consecutiveSlowCount + 1 : 0;
      applyVerdict();
      if (isSuspect
          && state.getDegradation() == null
          && consecutiveSlowCount < BUSY_LEADER_SLOW_COUNT) {
        measureBroker();
      } else {
        endMeasurements();
      }
    });
  }

  private Cancellable startTimerSampling() {
    long[] previousNanos = {clock.getNanoTime()};
    return broker
        .getEventLoop()
        .scheduleRepeating(
            TIMER_SAMPLE_INTERVAL_NANOS,
            () -> {
              long nowNanos = clock.getNanoTime();
              recordTimerDelay(nowNanos - previousNanos[0] - TIMER_SAMPLE_INTERVAL_NANOS);
              previousNanos[0] = nowNanos;
            });
  }

  private void endMeasurements() {
    measuring = false;
    lastEndNanos = clock.getNanoTime();
    long previousDelayNanos = commonDelayNanos;
    commonDelayNanos = panel.getCommonDelayNanos();
    if (Math.min(previousDelayNanos, commonDelayNanos) < Membership.MIN_SLOW_DELAY_NANOS) {
      commonDelayStartNanos = lastEndNanos;
    }
  }

  private void applyVerdict() {
    Degradation current = state.getDegradation();
    if (panel.hasMajority(ObserverHistory::isSlow)) {
      Degradation evidence = panel.describeDegradation();
      if (current != null || mayBecomeDegraded(evidence)) {
        state.setDegradation(
            evidence, isCausedByPauses(evidence) || DegradationReport.isDelayInWritePath(evidence));
        if (current == null) {
          degradationCount.increment();
          broker.getEventLoop().schedule(HANDOVER_NANOS, this::disconnectProducers);
          LOG.warn(
              "This broker is degraded, and hands over its load: {}",
              DegradationReport.formatEvidence(evidence));
        }
      }
    } else if (current != null && panel.hasMajority(ObserverHistory::isNormal)) {
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(current.getDelayMillis());
      if (panel.hasMajority(history -> history.areReferencesSlowerThan(delayNanos / 2))) {
        LOG.info("This broker takes load again, because others have become as slow as it was.");
        state.suppressDegradation();
      } else if (state.hasHoldExpired()) {
        LOG.info("This broker is no longer degraded.");
        state.clearDegradation();
      }
    }
  }

  /**
   * A native producer would get its redirects only after its unsent batches have passed the slow
   * link. Without its connection it asks the followers instead.
   */
  private void disconnectProducers() {
    for (DataLoop loop : broker.dataLoops()) {
      loop.getEventLoop().execute(loop.nativeService()::disconnectProducers);
    }
  }

  private boolean mayBecomeDegraded(Degradation evidence) {
    boolean isOwnWork =
        !panel.hasMajority(history -> history.isSlow() && !history.isDelayedByOwnWork());
    boolean awaitsOwnWork =
        isOwnWork && clock.getNanoTime() - seriesStartNanos < MAX_OWN_WORK_NANOS;
    return !state.isSuppressed()
        && canPeersTakeLoad()
        && !(isOwnWork && isWarmingUp())
        && (!isCausedByPauses(evidence)
            || consecutiveSlowCount >= MAX_PAUSED_SLOW_COUNT
            || (long) consecutiveSlowCount * evidence.getDelayMillis()
                >= MIN_PAUSED_DELAY_SUM_MILLIS)
        && (consecutiveSlowCount >= BUSY_LEADER_SLOW_COUNT || !(awaitsOwnWork || isBusyLeader()));
  }

  private boolean isCausedByPauses(Degradation evidence) {
    return (double) timerDelayNanos
        >= MIN_PAUSE_SHARE * (double) TimeUnit.MILLISECONDS.toNanos(evidence.getDelayMillis());
  }

  /** Only load warms a JVM up, so a handover would leave it as slow at its return. */
  private boolean isWarmingUp() {
    return (double) (broker.context().host().getCompilationNanos() - seriesStartCompilationNanos)
        >= MIN_WARM_UP_COMPILATION_SHARE * (double) (clock.getNanoTime() - seriesStartNanos);
  }

  private boolean isBusyLeader() {
    double meanBytesPerSecond =
        membership.getPlacement().listPeers().stream()
            .filter(Member::acceptsLoad)
            .mapToLong(peer -> peer.load().getLeaderBytesPerSecond())
            .average()
            .orElse(0);
    return (double) membership.getLocalMember().load().getLeaderBytesPerSecond()
        > Math.max(MIN_BUSY_BYTES_PER_SECOND, BUSY_LEADER_FACTOR * meanBytesPerSecond);
  }

  /** If too many brokers become degraded at once, those with the lowest ids stay so. */
  private boolean canPeersTakeLoad() {
    int localId = membership.getLocalMember().getBrokerId();
    List<Member> peers = membership.getPlacement().listPeers();
    long impairedCount =
        peers.stream()
            .filter(peer -> !peer.isDead())
            .filter(peer ->
                peer.isDegraded()
                    ? state.getDegradation() == null || peer.getBrokerId() < localId
                    : peer.load().getUnconnectable())
            .count();
    return DEGRADED_SHARE_DIVISOR * (impairedCount + 1) <= peers.size() + 1
        && peers.stream().anyMatch(peer -> peer.mayAcceptSegments() && !peer.isDegraded());
  }
}
