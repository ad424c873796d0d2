package io.seglog.replication.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.membership.Member;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Liveness;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedNetwork;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.storage.StorageSettings;
import io.seglog.storage.StoredSegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Brokers in three data centers, and one shard. Broker 0 is the first leader of every range. */
public final class TestCluster {
  public static final Settings DEFAULT_SETTINGS =
      Settings.DEFAULTS
          .withValue(StorageSettings.CACHE_BYTES, "256KiB")
          .withValue(StorageSettings.FILE_BYTES, "256KiB")
          .withValue(StorageSettings.RESERVED_BYTES, "1MiB")
          .withValue(StorageSettings.READ_THREADS, 1);

  final List<Consumer<Member>> suspicionListeners = new ArrayList<>();
  private final Simulator simulator;
  private final Settings settings;
  private final TestShard shard;
  private final List<TestBroker> brokers = new ArrayList<>();

  public TestCluster(int brokerCount) {
    this(1, brokerCount, DEFAULT_SETTINGS);
  }

  public TestCluster(long seed, int brokerCount, Settings settings) {
    this.settings = settings;
    simulator = new Simulator(seed);
    shard = new TestShard(simulator);
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      brokers.add(new TestBroker(this, brokerId));
    }
    brokers.forEach(TestBroker::restart);
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public SimulatedNetwork getNetwork() {
    return simulator.getNetwork();
  }

  public TestShard getShard() {
    return shard;
  }

  public TestBroker getBroker(int brokerId) {
    return brokers.get(brokerId);
  }

  public List<TestBroker> listBrokers() {
    return brokers;
  }

  public RangeId createRange(String... configs) {
    return shard.createTopic(1, configs).getRangeId(0);
  }

  public SegmentId getActiveSegmentId(RangeId rangeId) {
    return new SegmentId(rangeId, shard.getRange(rangeId).getEpoch());
  }

  public TestBroker getLeader(RangeId rangeId) {
    return getBroker(shard.getRange(rangeId).getLeaderId());
  }

  public List<Integer> listReplicaIds(RangeId rangeId) {
    return shard.getRange(rangeId).getActiveSegment().getReplicasList().stream()
        .map(BrokerIdentity::getBrokerId)
        .toList();
  }

  public boolean isSealed(SegmentId segmentId) {
    return shard.getRange(segmentId.rangeId()).getEpoch() > segmentId.epoch();
  }

  /** Waits until a segment is sealed and its replicas know it, and returns its end offset. */
  public long awaitSeal(SegmentId segmentId) {
    runUntil(() -> isSealed(segmentId));
    long endOffset = shard.getRange(segmentId.rangeId()).getSealedEndOffset();
    runForMillis(20);
    return endOffset;
  }

  public long sumMetric(String name) {
    return brokers.stream().mapToLong(broker -> broker.getMetric(name)).sum();
  }

  /** Blocks the traffic from {@code source} to {@code destination}. */
  public void blockLink(TestBroker source, TestBroker destination) {
    getNetwork()
        .blockLink(source.getMachine().getHostName(), destination.getMachine().getHostName());
  }

  /** Cuts a broker off from the other brokers and from the shard. */
  public void isolateBroker(TestBroker broker) {
    getNetwork().isolateHost(broker.getMachine().getHostName());
    shard.setAccess(broker.getId(), TestShard.Access.UNREACHABLE);
  }

  /** Notifies every broker that gossip suspects {@code broker}. */
  public void reportSuspicion(TestBroker broker) {
    Member member = broker.getMember();
    var suspect =
        new Member(
            member.identity(), member.info(), Liveness.SUSPECT, 0, member.state(), member.load());
    suspicionListeners.forEach(listener -> listener.accept(suspect));
  }

  public void setShardAccess(TestShard.Access access) {
    brokers.forEach(broker -> shard.setAccess(broker.getId(), access));
  }

  public void runForMillis(long durationMillis) {
    simulator.runFor(Duration.ofMillis(durationMillis));
  }

  public void runUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, Duration.ofSeconds(90));
  }

  /**
   * Returns the label of the batch at each offset. It checks that two running brokers hold each
   * sealed segment, and reads the active segment as far as two of them hold it.
   */
  public List<String> readLabels(RangeId rangeId) {
    var labels = new ArrayList<String>();
    for (SegmentInfo segment : shard.listSegments(rangeId)) {
      var segmentId = new SegmentId(rangeId, segment.getEpoch());
      List<StoredSegment> replicas =
          segment.getReplicasList().stream()
              .map(replica -> getBroker(replica.getBrokerId()))
              .filter(broker -> broker.getMachine().isProcessRunning())
              .map(broker -> broker.getContext().store().findSegment(segmentId))
              .filter(Objects::nonNull)
              .sorted(Comparator.comparingLong(StoredSegment::getEndOffset).reversed())
              .toList();
      long replicatedEndOffset =
          replicas.size() < 2 ? segment.getBaseOffset() : replicas.get(1).getEndOffset();
      assertThat(replicatedEndOffset).isGreaterThanOrEqualTo(segment.getEndOffset());
      long endOffset = segment.hasEndOffset() ? segment.getEndOffset() : replicatedEndOffset;
      while (labels.size() < endOffset) {
        labels.addAll(readLabels(replicas.getFirst(), labels.size(), endOffset));
      }
    }
    return labels;
  }

  private List<String> readLabels(StoredSegment replica, long offset, long endOffset) {
    return simulator.awaitResult(callback ->
        replica.readBatches(
            offset,
            endOffset,
            1 << 20,
            result -> callback.accept(TestBatches.readLabels(result.getValue()))));
  }

  Settings getSettings() {
    return settings;
  }
}
