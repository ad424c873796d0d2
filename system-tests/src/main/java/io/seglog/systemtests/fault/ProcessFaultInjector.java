package io.seglog.systemtests.fault;

import io.seglog.cli.launcher.LauncherException;
import io.seglog.cli.launcher.LocalBroker;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.systemtests.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects one fault at a time into a local cluster, and ends it. */
public final class ProcessFaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessFaultInjector.class);

  /** The brokers with lower ids are never removed, so that the seed addresses stay valid. */
  private static final int PERMANENT_BROKER_COUNT = 3;

  /** Outage durations before and after the segments with two copies roll, which is at 30 s. */
  private static final List<Duration> SECOND_FAILURE_DELAYS =
      List.of(Duration.ofSeconds(3), Duration.ofSeconds(35));

  private final FaultCluster cluster;
  private final Sampler sampler;
  private final Runnable progressCheck;

  /** {@code progressCheck} waits for appends to all ranges, during each fault that permits them. */
  public ProcessFaultInjector(FaultCluster cluster, Sampler sampler, Runnable progressCheck) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.progressCheck = progressCheck;
  }

  public void runFault(ProcessFaultType type) throws IOException, InterruptedException {
    LocalBroker broker = sampler.drawElement(cluster.listMembers());
    List<Integer> brokerIds = List.of(broker.id());
    List<Integer> rackIds = selectIds(other -> other.rack().equals(broker.rack()));
    List<Integer> datacenterIds =
        selectIds(other -> other.datacenter().equals(broker.datacenter()));
    var directory = new DataDirectory(Path.of(broker.dataDir()));
    switch (type) {
      case KILL -> holdTolerableFault(killBrokers(brokerIds));
      case STOP -> {
        cluster.stopBrokers(brokerIds);
        holdTolerableFault(() -> cluster.restartBrokers(brokerIds));
      }
      case PAUSE -> holdTolerableFault(pauseBrokers(brokerIds));
      case PARTITION ->
          holdTolerableFault(
              isolateBrokers(sampler.drawElement(List.of(brokerIds, rackIds, datacenterIds))));
      case PARTIAL_PARTITION -> holdFault(blockRandomLinks());
      case INBOUND_PARTITION -> holdTolerableFault(blockLinksTo(rackIds));
      case RACK_LOSS -> holdTolerableFault(killOrPauseBrokers(rackIds));
      case DATACENTER_LOSS -> holdTolerableFault(killOrPauseBrokers(datacenterIds));
      case DATACENTER_AND_BROKER_LOSS -> {
        Runnable outageEnd = killOrPauseBrokers(datacenterIds);
        Thread.sleep(sampler.drawDuration(50, 2000));
        holdFault(addSecondFailure(datacenterIds, outageEnd));
      }
      case DATACENTER_THEN_BROKER_LOSS -> {
        Runnable outageEnd = killOrPauseBrokers(datacenterIds);
        Thread.sleep(sampler.drawElement(SECOND_FAILURE_DELAYS));
        progressCheck.run();
        awaitVoterMoves(datacenterIds);
        Runnable faultEnd = addSecondFailure(datacenterIds, outageEnd);
        progressCheck.run();
        holdFault(faultEnd);
      }
      case SHARD_QUORUM_LOSS -> holdFault(killOrPauseBrokers(drawShardMajority()));
      case OVERLAPPING_KILLS -> restartRandomBrokers();
      case KILL_ALL -> holdFault(killBrokers(selectIds(_ -> true)));
      case DISK_WIPE -> {
        Runnable restart = killBrokers(brokerIds);
        directory.deleteContents();
        holdFault(restart);
      }
      case DISK_ROLLBACK -> rollBackDisk(brokerIds, directory);
      case BIT_FLIPS -> corruptDisk(brokerIds, directory);
      case REPLACEMENT -> replaceBroker();
      case UNMOUNTED_VOLUME -> unmountVolume(broker.id(), directory);
      case DAMAGED_STORE -> {
        cluster.killBrokers(brokerIds);
        directory.damageCatalog();
        holdFault(() -> restartDamagedBroker(brokerIds, directory));
      }
    }
  }

  private void holdFault(Runnable faultEnd) throws InterruptedException {
    Thread.sleep(sampler.drawDuration(200, 8000));
    faultEnd.run();
  }

  /** Usually requires progress during the fault. Otherwise the fault may end during a failover. */
  private void holdTolerableFault(Runnable faultEnd) throws InterruptedException {
    if (sampler.drawBoolean(0.7)) {
      progressCheck.run();
    }
    holdFault(faultEnd);
  }

  private Runnable killBrokers(List<Integer> brokerIds) {
    cluster.killBrokers(brokerIds);
    return () -> cluster.restartBrokers(brokerIds);
  }

  private Runnable pauseBrokers(List<Integer> brokerIds) {
    cluster.pauseBrokers(brokerIds);
    return () -> cluster.resumeBrokers(brokerIds);
  }

  public Runnable killOrPauseBrokers(List<Integer> brokerIds) {
    return sampler.drawBoolean(0.5) ? killBrokers(brokerIds) : pauseBrokers(brokerIds);
  }

  /** Fails one more broker. The result ends both failures, in a random order. */
  private Runnable addSecondFailure(List<Integer> failedIds, Runnable firstEnd) {
    Runnable secondEnd =
        killOrPauseBrokers(
            sampler.drawElements(selectIds(broker -> !failedIds.contains(broker.id())), 1));
    return () -> sampler.drawElements(List.of(firstEnd, secondEnd), 2).forEach(Runnable::run);
  }

  /** A shard of five voters survives another failure once only one of them has failed. */
  private void awaitVoterMoves(List<Integer> failedIds) {
    TestCluster.waitUntil(
        "each shard has at most one voter on brokers " + failedIds,
        () ->
            cluster.getAdmin().describeCluster().join().getShardsList().stream()
                .allMatch(shard ->
                    shard.getVoterIdsList().stream().filter(failedIds::contains).count() <= 1));
  }

  private Runnable isolateBrokers(List<Integer> brokerIds) {
    LOG.info("Isolating brokers {}", brokerIds);
    cluster
        .getNetwork()
        .blockLinks(
            (source, destination) -> brokerIds.contains(source) != brokerIds.contains(destination));
    return cluster.getNetwork()::unblockLinks;
  }

  private Runnable blockLinksTo(List<Integer> brokerIds) {
    LOG.info("Blocking the links to brokers {}", brokerIds);
    cluster.getNetwork().blockLinks((_, destination) -> brokerIds.contains(destination));
    return cluster.getNetwork()::unblockLinks;
  }

  private Runnable blockRandomLinks() {
    List<Integer> memberIds = selectIds(_ -> true);
    List<List<Integer>> links =
        Stream.generate(() -> sampler.drawElements(memberIds, 2))
            .limit(2L * memberIds.size())
            .toList();
    LOG.info("Blocking the links {}", links);
    cluster
        .getNetwork()
        .blockLinks((source, destination) -> links.contains(List.of(source, destination)));
    return cluster.getNetwork()::unblockLinks;
  }

  public List<Integer> drawShardMajority() {
    List<Integer> voterIds =
        sampler
            .drawElement(cluster.getAdmin().describeCluster().join().getShardsList())
            .getVoterIdsList();
    return sampler.drawElements(voterIds, voterIds.size() / 2 + 1);
  }

  private void restartRandomBrokers() throws InterruptedException {
    for (int count = sampler.drawInteger(2, 4); count > 0; count--) {
      cluster.restartBrokers(sampler.drawElements(selectIds(_ -> true), sampler.drawInteger(1, 3)));
      Thread.sleep(sampler.drawDuration(10, 1000));
    }
  }

  private void rollBackDisk(List<Integer> brokerIds, DataDirectory directory)
      throws IOException, InterruptedException {
    Runnable resumption = pauseBrokers(brokerIds);
    directory.saveSnapshot();
    resumption.run();
    holdTolerableFault(() -> cluster.killBrokers(brokerIds));
    directory.restoreSnapshot();
    cluster.restartBrokers(brokerIds);
  }

  /** Only after {@code disk.replacement.delay} may the cluster prefer the mount point. */
  private void unmountVolume(int brokerId, DataDirectory directory)
      throws IOException, InterruptedException {
    List<Integer> brokerIds = List.of(brokerId);
    cluster.killBrokers(brokerIds);
    directory.swapWithSnapshot();
    long startNanos = System.nanoTime();
    cluster.restartBrokers(brokerIds);
    Thread.sleep(sampler.drawDuration(100, 5000));
    cluster.killBrokers(brokerIds);
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    directory.swapWithSnapshot();
    if (cluster.tryRejoin(brokerId)) {
      directory.deleteSnapshot();
    } else if (duration.compareTo(FaultCluster.DISK_REPLACEMENT_DELAY) < 0) {
      throw new AssertionError(
          "broker %d refuses its volume after duration=%s".formatted(brokerId, duration));
    } else {
      LOG.info("The mount point of broker {} has replaced its volume", brokerId);
      directory.restoreSnapshot();
      cluster.restartBrokers(brokerIds);
    }
  }

  private void corruptDisk(List<Integer> brokerIds, DataDirectory directory)
      throws IOException, InterruptedException {
    Runnable resumption = pauseBrokers(brokerIds);
    directory.flipBits(sampler);
    resumption.run();
    holdTolerableFault(() -> cluster.killBrokers(brokerIds));
    restartDamagedBroker(brokerIds, directory);
  }

  private void restartDamagedBroker(List<Integer> brokerIds, DataDirectory directory) {
    try {
      cluster.restartBrokers(brokerIds);
    } catch (LauncherException e) {
      if (e.isTimeout() || !Pattern.compile("error: .*damaged").matcher(e.toString()).find()) {
        throw e;
      }
      // After a damaged store, the broker empties its directory by itself.
      if (!e.toString().contains("Start the broker again")) {
        LOG.info("Replacing the disk that brokers {} refuse as damaged", brokerIds);
        directory.deleteContents();
      }
      cluster.restartBrokers(brokerIds);
    }
  }

  private void replaceBroker() throws IOException {
    if (cluster.getBrokerIds().size() == FaultCluster.MAX_BROKER_COUNT) {
      LOG.info("Skipping the replacement, because all reserved ports are assigned");
      return;
    }
    cluster.addRelays(1);
    cluster.addBrokers(1);
    progressCheck.run();
    String datacenter = cluster.listMembers().getLast().datacenter();
    int removedId =
        sampler.drawElement(
            selectIds(broker ->
                broker.datacenter().equals(datacenter) && broker.id() >= PERMANENT_BROKER_COUNT));
    LOG.info("Decommissioning broker {}", removedId);
    cluster.decommissionBroker(removedId);
  }

  private List<Integer> selectIds(Predicate<LocalBroker> filter) {
    return cluster.listMembers().stream().filter(filter).map(LocalBroker::id).toList();
  }
}
