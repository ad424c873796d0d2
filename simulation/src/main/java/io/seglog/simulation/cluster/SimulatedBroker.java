package io.seglog.simulation.cluster;

import com.google.protobuf.TextFormat;
import io.seglog.history.Violation;
import io.seglog.membership.Membership;
import io.seglog.membership.gossip.identity.MembershipRefusedException;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import io.seglog.server.operations.GracefulShutdown;
import io.seglog.storage.StoredSegment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One broker across its restarts. Like a supervisor and an operator, it restarts a process that an
 * injected I/O error or a damaged store has stopped, and replaces a disk whose identity is damaged.
 * Any other failure of the process is a violation.
 */
public final class SimulatedBroker {
  private static final Logger LOG = LoggerFactory.getLogger(SimulatedBroker.class);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;
  private final SimulatedMachine machine;
  private final int id;
  private Settings settings;
  private @Nullable Broker broker;
  private boolean diskFailing;
  private boolean diskCorrupted;
  private boolean stopping;
  private boolean removalExpected;
  private boolean unmounted;

  SimulatedBroker(SimulatedCluster cluster, SimulatedMachine machine, Settings settings) {
    this.cluster = cluster;
    this.machine = machine;
    this.settings = settings;
    id = settings.getValue(BrokerSettings.BROKER_ID);
  }

  public int getId() {
    return id;
  }

  public SimulatedMachine getMachine() {
    return machine;
  }

  public Settings getSettings() {
    return settings;
  }

  /** Replaces the settings for the next start. */
  public void setSettings(Settings settings) {
    this.settings = settings;
  }

  /** Starts a shutdown that ends the process. The broker must be running. */
  public void stopGracefully() {
    Broker running = findInstance().orElseThrow();
    running
        .getEventLoop()
        .execute(() -> GracefulShutdown.stopBroker(running, getMachine()::killProcess));
  }

  /** Returns the production object, unless the process is stopped or still starting. */
  public Optional<Broker> findInstance() {
    return Optional.ofNullable(machine.isProcessRunning() ? broker : null);
  }

  public Optional<Membership> findMembership() {
    return findInstance().map(instance -> instance.controlLoop().membership());
  }

  /**
   * Returns the identity of the latest process, also if it has stopped, unless it failed to start.
   */
  Optional<BrokerIdentity> findLastIdentity() {
    return Optional.ofNullable(broker).map(instance -> instance.context().identity());
  }

  /** Returns the replica in the store of the running process. */
  public Optional<StoredSegment> findStoredSegment(SegmentId segmentId) {
    return findInstance()
        .map(Broker::dataLoops)
        .map(loops -> loops.get(segmentId.rangeId().getLoopIndex(loops.size())))
        .map(loop -> loop.context().store().findSegment(segmentId));
  }

  public boolean isReady() {
    return findInstance().filter(Broker::isReady).isPresent();
  }

  public void logShardReplicas() {
    for (var status :
        findInstance()
            .map(instance -> instance.controlLoop().shardHost().describeReplicas())
            .orElse(List.of())) {
      LOG.info("{}: {}", this, TextFormat.printer().emittingSingleLine(true).printToString(status));
    }
  }

  public void startIfStopped() {
    if (machine.isProcessRunning() || !cluster.getBrokers().contains(this)) {
      return;
    }
    broker = null;
    stopping = false;
    SimulatedProcess process = cluster.startProcess(machine);
    process.setFailureHandler(this::handleProcessFailure);
    Broker.start(process, machine.getDisk(), settings, this::handleStartup);
  }

  public void restartProcess() {
    machine.killProcess();
    startIfStopped();
  }

  /** States whether the disk is full or returns I/O errors. */
  public void setDiskFailing(boolean failing) {
    diskFailing = failing;
  }

  public void markDiskCorrupted() {
    diskCorrupted = true;
  }

  /** Returns whether the disk may hold flipped bits, which can stay undetected for any time. */
  public boolean isDiskCorrupted() {
    return diskCorrupted;
  }

  /** Notes a graceful stop. Returns false if this process has already been asked to stop. */
  public boolean markStopping() {
    boolean first = !stopping;
    stopping = true;
    return first;
  }

  public boolean isRemovalExpected() {
    return removalExpected;
  }

  /** Stops the process and empties the disk. */
  public void wipeDisk() {
    machine.killProcess();
    machine.getDisk().wipeContents();
    diskCorrupted = false;
  }

  /**
   * Cuts the power, and leaves the empty mount point in the place of the disk. The returned action
   * stops the process and mounts the disk again.
   */
  public Runnable unmountDisk() {
    machine.cutPower();
    SimulatedDisk.Snapshot volume = machine.getDisk().createSnapshot();
    boolean volumeCorrupted = diskCorrupted;
    wipeDisk();
    unmounted = true;
    return () -> {
      unmounted = !cluster.getBrokers().contains(this);
      machine.killProcess();
      machine.getDisk().mountSnapshot(volume);
      diskCorrupted = volumeCorrupted;
    };
  }

  @Override
  public String toString() {
    return machine.getHostName();
  }

  /** Returns whether the latest process of a removed broker ran on an empty mount point. */
  boolean wasUnmountedAtRemoval() {
    return unmounted;
  }

  void expectRemoval() {
    removalExpected = true;
  }

  private void handleProcessFailure(Throwable cause) {
    if (!removalExpected || !(cause instanceof MembershipRefusedException)) {
      throw new AssertionError(this + " failed: " + cause, cause);
    }
    cluster.removeBroker(this);
  }

  private void handleStartup(Result<Broker> result) {
    if (result.isSuccess()) {
      broker = result.getValue();
      return;
    }
    LOG.info("startup failed: {}", result);
    boolean expected =
        result.hasErrorCode(ErrorCode.STORAGE_FAILED)
            ? diskFailing || diskCorrupted
            : result.hasErrorCode(ErrorCode.DATA_DAMAGED) && diskCorrupted;
    if (!expected) {
      cluster
          .getHistory()
          .addViolation(Violation.Kind.UNEXPECTED_FAILURE, this + " cannot start: " + result);
      return;
    }
    machine.killProcess();
    if (result.hasErrorCode(ErrorCode.DATA_DAMAGED)) {
      cluster.countEvent("quarantined_directories");
    } else if (!diskFailing) {
      cluster.countEvent("corrupted_disk_replacements");
      wipeDisk();
    }
    cluster.getSimulator().schedule(RESTART_DELAY, this::startIfStopped);
  }
}
