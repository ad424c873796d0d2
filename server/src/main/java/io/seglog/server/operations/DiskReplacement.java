package io.seglog.server.operations;

import io.seglog.membership.Member;
import io.seglog.membership.MembershipSettings;
import io.seglog.metadata.MetadataSettings;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.StorageLossAssessment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.Initialization;
import io.seglog.server.Broker;
import io.seglog.server.ControlLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a known broker with an empty data directory waiting until the cluster has done without its
 * previous directory for {@code disk.replacement.delay}. While other brokers are down too, it waits
 * for {@code repair.grace.period}, because their volumes may all be mounted again at once.
 */
public final class DiskReplacement {
  private static final Logger LOG = LoggerFactory.getLogger(DiskReplacement.class);
  private static final int POLLS_PER_DELAY = 12;
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long ASSESSMENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ControlLoop control;
  private final BrokerIdentity predecessor;
  private final Runnable exclusion;
  private final BooleanSupplier isDirectoryUnchanged;
  private final long delayNanos;
  private final long extendedDelayNanos;
  private long lastBlockerNanos;
  private long lastOutageNanos;
  private String loggedBlocker = "";
  private boolean hasLoggedFailure;

  /**
   * {@code isDirectoryUnchanged} stops the process if a volume has been mounted over its directory.
   */
  public DiskReplacement(
      Broker broker,
      BrokerIdentity predecessor,
      BooleanSupplier isDirectoryUnchanged,
      Runnable exclusion) {
    this.predecessor = predecessor;
    this.isDirectoryUnchanged = isDirectoryUnchanged;
    this.exclusion = exclusion;
    control = broker.controlLoop();
    Settings settings = broker.context().settings();
    delayNanos = settings.getValue(MembershipSettings.DISK_REPLACEMENT_DELAY);
    extendedDelayNanos =
        Math.max(delayNanos, settings.getValue(MetadataSettings.REPAIR_GRACE_PERIOD));
    lastBlockerNanos = getNanoTime();
    lastOutageNanos = lastBlockerNanos;
  }

  public void startWaiting() {
    LOG.warn(
        "broker.id={} had another data directory (storageId={}). If its volume is not mounted,"
            + " mount it and restart the broker. If it is gone for good, it is excluded after"
            + " disk.replacement.delay, or at once by: seglog broker declare-lost {} --storage-id"
            + " {}",
        predecessor.getBrokerId(),
        Long.toHexString(predecessor.getStorageId()),
        predecessor.getBrokerId(),
        Long.toHexString(predecessor.getStorageId()));
    requestAssessment();
  }

  private void requestAssessment() {
    List<Member> members =
        control.membership().listMembers().stream()
            .filter(member ->
                member.getBrokerId() != predecessor.getBrokerId()
                    && !control.membership().isLost(member.identity()))
            .toList();
    if (members.isEmpty()) {
      advance(/* safe= */ false);
      return;
    }
    List<Member> liveMembers = members.stream().filter(member -> !member.isDead()).toList();
    List<Member> assessors = liveMembers.isEmpty() ? members : liveMembers;
    Member assessor = assessors.get(control.environment().random().nextInt(assessors.size()));
    control
        .rpc()
        .callOnNewChannel(
            Endpoint.ofControlLoop(assessor.info()),
            StorageLossAssessor.ASSESS_STORAGE_LOSS,
            predecessor,
            ASSESSMENT_TIMEOUT_NANOS,
            result -> advance(recordAssessment(result)));
  }

  /** Returns whether the predecessor may be excluded now. */
  private boolean recordAssessment(Result<StorageLossAssessment> result) {
    long nowNanos = getNanoTime();
    if (result.isFailure()) {
      if (!hasLoggedFailure) {
        hasLoggedFailure = true;
        LOG.info("retrying the assessment of the previous data directory: {}", result.getFailure());
      }
      // Before the initialization, no directory holds anything.
      return result.getFailure().equals(Operations.SHARD_MAP_INCOMPLETE)
          && control.rpc().getInitialization().getId() == Initialization.NONE
          && nowNanos - lastBlockerNanos >= delayNanos;
    }
    // The hints, which store the admission, can be older than the Raft files after a power loss.
    boolean isInUse =
        control.membership().isAdmitted() || !control.shardHost().describeReplicas().isEmpty();
    if (result.getValue().getUnused() && isInUse) {
      // The predecessor is this volume's mount point. Tables that list it ignore this process.
      return true;
    }
    String blocker = result.getValue().getBlocker();
    if (result.getValue().getOtherBrokersDown()) {
      lastOutageNanos = nowNanos;
    }
    if (blocker.isEmpty()) {
      return (!result.getValue().getOtherBrokersDown() && nowNanos - lastOutageNanos >= delayNanos)
          || nowNanos - lastBlockerNanos >= extendedDelayNanos;
    }
    lastBlockerNanos = nowNanos;
    if (!blocker.equals(loggedBlocker)) {
      loggedBlocker = blocker;
      LOG.warn("the previous data directory may still be needed: {}", blocker);
    }
    return false;
  }

  private void advance(boolean safe) {
    if (!isDirectoryUnchanged.getAsBoolean()) {
      return;
    }
    if (safe || control.membership().isLost(predecessor)) {
      exclusion.run();
    } else {
      control
          .environment()
          .eventLoop()
          .schedule(
              Math.clamp(
                  delayNanos / POLLS_PER_DELAY, MIN_POLL_INTERVAL_NANOS, MAX_POLL_INTERVAL_NANOS),
              this::requestAssessment);
    }
  }

  private long getNanoTime() {
    return control.environment().clock().getNanoTime();
  }
}
