package io.seglog.replication.peer;

import io.seglog.protocol.Hashes;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.ObservedTopicName;
import io.seglog.protocol.message.RangeState;
import io.seglog.protocol.message.TopicLogEntry;
import io.seglog.protocol.message.TopicTombstone;
import io.seglog.replication.DataLoopContext;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.Host;
import io.seglog.runtime.disk.Disk;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.StoredSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the names and range counts of the topics that a data loop writes, and the deletions of
 * which it is told. Only the recovery of a shard reads them, so no append waits for a write.
 */
public final class TopicLog {
  private static final Logger LOG = LoggerFactory.getLogger(TopicLog.class);

  /** The pause after a write, which bounds the rate of fsyncs. */
  private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MAX_PENDING_COUNT = 8192;
  private static final int FINGERPRINT_COUNT = 2048;

  private final EventLoop eventLoop;
  private final SegmentStore store;
  private final TopicLogFile file;
  private final Executor worker;

  /** Identifies recently stored names, so that most rolls write nothing. */
  private final long[] fingerprints = new long[FINGERPRINT_COUNT];

  private List<TopicLogEntry> pendingEntries = new ArrayList<>();
  private boolean isWriting;
  private boolean isPaused;

  public TopicLog(DataLoopContext loop, Host host, Disk disk) {
    eventLoop = loop.environment().eventLoop();
    store = loop.store();
    String name = "topics-" + loop.loopIndex();
    file = new TopicLogFile(disk, name);
    worker = host.createWorker(name);
  }

  /** Returns what {@code state} says about its topic. */
  public static ObservedTopicName describeTopic(RangeState state) {
    return ObservedTopicName.newBuilder()
        .setName(state.getTopicName())
        .setEpoch(state.getEpoch())
        .setTopicFirstEpoch(state.getTopicFirstEpoch())
        .setRangeCount(state.getTopicRangeCount())
        .build();
  }

  /** Call this when a replica of a segment opens with {@code state}. */
  public void recordName(TopicId topicId, RangeState state) {
    long fingerprint =
        Hashes.mixBits(
            topicId.high()
                ^ Hashes.mixBits(topicId.low() + state.getTopicRangeCount())
                ^ state.getTopicName().hashCode());
    int index = (int) (fingerprint & (FINGERPRINT_COUNT - 1));
    if (fingerprints[index] != fingerprint
        && !state.getTopicName().isEmpty()
        && tryAddEntry(
            TopicLogEntry.newBuilder()
                .setTopicId(topicId.toKey())
                .setName(describeTopic(state))
                .build())) {
      fingerprints[index] = fingerprint;
    }
  }

  public void recordDeletion(TopicTombstone tombstone) {
    var _ =
        tryAddEntry(
            TopicLogEntry.newBuilder()
                .setTopicId(tombstone.getTopicId())
                .setDeletedInFirstEpoch(tombstone.getShardFirstEpoch())
                .build());
  }

  /**
   * Reports the entries that match {@code filter}, newest first. {@code filter} runs on a worker.
   * An unreadable file has none.
   */
  public void readEntries(Predicate<TopicLogEntry> filter, Consumer<List<TopicLogEntry>> callback) {
    List<TopicLogEntry> unwrittenEntries = List.copyOf(pendingEntries);
    worker.execute(() -> {
      var entries = new ArrayList<>(unwrittenEntries.reversed().stream().filter(filter).toList());
      try {
        file.readEntries(entry -> {
          if (filter.test(entry)) {
            entries.add(entry);
          }
        });
      } catch (IOException e) {
        LOG.warn("cannot read file={}: {}", file.path(), e.toString());
      }
      eventLoop.execute(() -> callback.accept(entries));
    });
  }

  private boolean tryAddEntry(TopicLogEntry entry) {
    if (pendingEntries.size() >= MAX_PENDING_COUNT) {
      return false;
    }
    pendingEntries.add(entry);
    startWrite();
    return true;
  }

  /** A large batch does not wait for the end of the pause. */
  private void startWrite() {
    if (isWriting
        || pendingEntries.isEmpty()
        || (isPaused && pendingEntries.size() < MAX_PENDING_COUNT / 8)) {
      return;
    }
    isWriting = true;
    List<TopicLogEntry> entries = pendingEntries;
    pendingEntries = new ArrayList<>();
    int replicaCount = store.getSegmentCount();
    worker.execute(() -> {
      try {
        boolean isOversized = file.appendEntries(entries) > TopicLogFile.getMaxBytes(replicaCount);
        eventLoop.execute(isOversized ? this::compactFile : this::finishWrite);
      } catch (IOException e) {
        failWrite(e);
      }
    });
  }

  private void compactFile() {
    // The name of a topic without a replica is dropped, and its next segment must store it again.
    Arrays.fill(fingerprints, 0);
    List<StoredSegment> replicas = store.listSegments();
    worker.execute(() -> {
      Set<TopicId> topicIds =
          replicas.stream()
              .map(replica -> replica.getSegmentId().rangeId().getTopicId())
              .collect(Collectors.toSet());
      try {
        file.compactEntries(topicIds);
        eventLoop.execute(this::finishWrite);
      } catch (IOException e) {
        failWrite(e);
      }
    });
  }

  /** Runs on the worker. */
  private void failWrite(IOException error) {
    LOG.warn("cannot write file={}: {}", file.path(), error.toString());
    eventLoop.execute(() -> {
      Arrays.fill(fingerprints, 0);
      finishWrite();
    });
  }

  private void finishWrite() {
    isWriting = false;
    if (!isPaused) {
      isPaused = true;
      eventLoop.schedule(
          WRITE_INTERVAL_NANOS,
          () -> {
            isPaused = false;
            startWrite();
          });
    }
    startWrite();
  }
}
