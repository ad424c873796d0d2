package io.seglog.cli.command;

import io.seglog.cli.backup.BackupFile;
import io.seglog.cli.launcher.Polling;
import io.seglog.cli.output.Terminal;
import io.seglog.client.admin.Admin;
import io.seglog.client.common.TopicRange;
import io.seglog.protocol.message.RecoverShardResponse;
import io.seglog.protocol.message.ShardBackupChunk;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.StalledRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Polls the recovery of one shard until it serves every range that waits for no broker. */
final class ShardRecoverer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

  private final Admin admin;
  private final Terminal terminal;
  private final Duration timeout;
  private final int shardId;
  private final int knownGeneration;
  private final @Nullable BackupFile backup;
  private final Set<String> attemptedRanges = new HashSet<>();
  private final List<String> sealedRanges = new ArrayList<>();
  private RecoverShardResponse response = RecoverShardResponse.getDefaultInstance();
  private OptionalLong firstFailureNanos = OptionalLong.empty();

  /** {@code timeout} limits the repetition of failed attempts, but not a running one. */
  ShardRecoverer(
      Admin admin,
      Terminal terminal,
      Duration timeout,
      ShardInfo shard,
      @Nullable BackupFile backup) {
    this.backup = backup;
    this.admin = admin;
    this.terminal = terminal;
    this.timeout = timeout;
    shardId = shard.getShardId();
    knownGeneration = shard.getGeneration();
  }

  ShardRecoveryReports.Report recoverShard() {
    Polling.waitUntil(NO_TIMEOUT, POLL_INTERVAL, this::advanceRecovery);
    // The other stalled ranges have enough replicas, which are recovering them. Repair completes
    // the empty segment that an unclean seal without a replica leaves.
    Polling.waitUntil(
        timeout,
        POLL_INTERVAL,
        () ->
            advanceRecovery()
                && response.getStalledRangesList().stream()
                    .allMatch(range -> countAbsentReplicas(range) > 1)
                && response.getLostSegmentRangesList().stream()
                    .allMatch(range -> range.getAwaitedBrokerIdsCount() > 0));
    return ShardRecoveryReports.createReport(
        shardId,
        response.getGeneration(),
        sealedRanges,
        Stream.concat(
                response.getStalledRangesList().stream(),
                response.getLostSegmentRangesList().stream())
            .map(ShardRecoverer::formatRange)
            .distinct()
            .toList(),
        response.getUnreadableSegmentCount());
  }

  /** Returns whether the shard runs. A response names only the first few ranges to seal. */
  private boolean advanceRecovery() {
    do {
      pollRecovery();
    } while (sealLostRanges());
    return response.hasGeneration();
  }

  private void pollRecovery() {
    String previousWork = response.getRemainingWork();
    response =
        admin
            .recoverShard(shardId, knownGeneration, backup == null ? null : backup.header())
            .join();
    if (!response.getPreviousFailure().isEmpty()) {
      String message =
          "an attempt to recover shard %d failed: %s"
              .formatted(shardId, response.getPreviousFailure());
      firstFailureNanos = OptionalLong.of(firstFailureNanos.orElse(System.nanoTime()));
      if (System.nanoTime() - firstFailureNanos.getAsLong() > timeout.toNanos()) {
        throw new CommandException(
            CommandException.RETRYABLE_STATUS,
            message + "\nAnother one is running. Repeat the command to see its result.");
      }
      terminal.printMessage("Retrying, because " + message);
    }
    if (!response.hasGeneration() && !response.getRemainingWork().equals(previousWork)) {
      terminal.printMessage("Shard %d: %s".formatted(shardId, response.getRemainingWork()));
    }
    if (backup != null && response.hasUploadBrokerId()) {
      uploadBackup(backup, response.getUploadBrokerId());
    }
  }

  /** If the broker discards the upload, the next poll starts another. */
  private void uploadBackup(BackupFile file, int brokerId) {
    var chunk = ShardBackupChunk.newBuilder().setBrokerId(brokerId).setHeader(file.header());
    int offset = 0;
    do {
      chunk.setOffset(offset).setData(file.readChunk(offset));
      offset = admin.uploadShardBackup(chunk.build()).join().getNextOffset();
    } while (offset > 0 && offset < file.header().getSizeBytes());
  }

  /** Seals the ranges for which nothing can return. Returns whether further ones may follow. */
  private boolean sealLostRanges() {
    int previousCount = sealedRanges.size();
    Stream.concat(
            response.getStalledRangesList().stream()
                .filter(range -> range.getLostBrokerIdsCount() > 1),
            response.getLostSegmentRangesList().stream())
        .filter(range -> range.getAwaitedBrokerIdsCount() == 0)
        .filter(range -> attemptedRanges.add(formatRange(range)))
        .map(this::sealRange)
        .toList()
        .forEach(seal -> seal.join().ifPresent(sealedRanges::add));
    return sealedRanges.size() > previousCount;
  }

  /** Yields the range's name if it is sealed. */
  private CompletableFuture<Optional<String>> sealRange(StalledRange range) {
    return admin
        .sealUncleanly(new TopicRange(range.getTopicName(), range.getRangeIndex()))
        .thenApply(_ -> Optional.of(formatRange(range)))
        .exceptionally(cause -> {
          terminal.printMessage(
              "Range %s is not sealed: %s".formatted(formatRange(range), cause.getMessage()));
          return Optional.empty();
        });
  }

  private static int countAbsentReplicas(StalledRange range) {
    return range.getAwaitedBrokerIdsCount() + range.getLostBrokerIdsCount();
  }

  private static String formatRange(StalledRange range) {
    return range.getTopicName() + "/" + range.getRangeIndex();
  }
}
