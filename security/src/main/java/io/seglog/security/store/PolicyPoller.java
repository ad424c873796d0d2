package io.seglog.security.store;

import io.seglog.membership.Member;
import io.seglog.metadata.register.ShardFlag;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.AccessHead;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps the local copy current. The live brokers form a tree, whose root polls the head while each
 * other broker polls its parent. A broker whose parent does not keep it current reads the head too.
 */
final class PolicyPoller {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Above the age at the fourth level of the tree. */
  private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

  private static final long LAG_THRESHOLD_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long REWRITE_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final PolicyPeers peers;
  private final PolicyLoader loader;
  private final PolicyRewriter rewriter;
  private final ShardFlag usedFlag;
  private final Environment environment;
  private boolean started;
  private long pollCount;
  private boolean fetching;
  private boolean parentFailed;
  private boolean checking;
  private boolean rewriting;

  /** When other brokers or the flag last confirmed the copy, in place of an unreadable head. */
  private long agreedAtNanos;

  PolicyPoller(
      PolicyPeers peers, PolicyLoader loader, PolicyRewriter rewriter, ShardFlag usedFlag) {
    this.peers = peers;
    this.loader = loader;
    this.rewriter = rewriter;
    this.usedFlag = usedFlag;
    environment = peers.rpc().getEnvironment();
    agreedAtNanos = environment.clock().getNanoTime() - EXPIRY_NANOS;
  }

  boolean isLagging() {
    return pollCount > LAG_THRESHOLD_NANOS / INTERVAL_NANOS
        && loader.getAgeNanos() > LAG_THRESHOLD_NANOS;
  }

  /** Idempotent. */
  void startPolling() {
    if (!started) {
      started = true;
      environment.eventLoop().scheduleRepeating(INTERVAL_NANOS, this::pollSources);
    }
  }

  private void pollSources() {
    updateExpiry();
    if (!loader.isClusterKnown()) {
      return;
    }
    pollCount++;
    Member parent = peers.findParent();
    if (parent != null && !fetching && peers.policy().hasCopy()) {
      fetchFromParent(parent);
    }
    if (!checking && (parent == null || parentFailed || loader.getAgeNanos() > MAX_AGE_NANOS)) {
      checking = true;
      loader.synchronizeCopy(result -> handleCheck(result, parent == null));
    }
  }

  private void fetchFromParent(Member parent) {
    fetching = true;
    long startNanos = environment.clock().getNanoTime();
    peers.fetchCopy(
        parent,
        0,
        result -> {
          fetching = false;
          parentFailed = result.isFailure();
          if (result.isSuccess()) {
            loader.recordConfirmation(startNanos - result.getValue());
            updateExpiry();
          }
        });
  }

  private void handleCheck(Result<AccessHead> result, boolean isRoot) {
    boolean isHeadLost = result.hasErrorCode(PolicyLoader.POLICY_LOST.getCode());
    if (isRoot && result.isSuccess() && rewriter.needsRewrite(result.getValue())) {
      startRewrite(done -> rewriter.rewriteCopy(result.getValue(), done));
    } else if (isRoot && isHeadLost) {
      startRewrite(done -> rewriter.repairRegisters(/* acceptsDataLoss= */ false, done));
    }
    if (result.isFailure() && (!peers.policy().isLoaded() || getAgeNanos() > LAG_THRESHOLD_NANOS)) {
      surveyBrokers();
    } else {
      finishCheck();
    }
  }

  /** A login needs no shard, also on a broker that starts during an outage. */
  private void surveyBrokers() {
    long startNanos = environment.clock().getNanoTime();
    peers.adoptNewestCopy(
        /* needsMajority= */ true,
        survey -> {
          // In a large cluster, most of a sample can be on the smaller side of a partition.
          if (survey != PolicyPeers.SurveyResult.FAILED
              && peers.policy().isLoaded()
              && peers.membership().hasLiveMajority()) {
            agreedAtNanos = startNanos;
            finishCheck();
          } else if (survey == PolicyPeers.SurveyResult.UNUSED
              || (peers.policy().isLoaded() && !peers.isPolicyUsed())) {
            confirmEmptyPolicy(startNanos);
          } else {
            finishCheck();
          }
        });
  }

  /** A shard with a quorum is current even beside old disks, unless it was recovered. */
  private void confirmEmptyPolicy(long startNanos) {
    usedFlag.readFlag(state -> {
      if (!peers.isPolicyUsed() && state == ShardFlag.State.UNSET) {
        agreedAtNanos = startNanos;
        peers.policy().assumeEmpty();
      }
      finishCheck();
    });
  }

  private void finishCheck() {
    checking = false;
    updateExpiry();
  }

  private void updateExpiry() {
    peers.policy().setExpired(getAgeNanos() >= EXPIRY_NANOS);
  }

  private long getAgeNanos() {
    return Math.min(loader.getAgeNanos(), environment.clock().getNanoTime() - agreedAtNanos);
  }

  private void startRewrite(Consumer<Consumer<Result<Empty>>> rewrite) {
    if (!rewriting) {
      rewriting = true;
      rewrite.accept(_ ->
          environment.eventLoop().schedule(REWRITE_RETRY_DELAY_NANOS, () -> rewriting = false));
    }
  }
}
