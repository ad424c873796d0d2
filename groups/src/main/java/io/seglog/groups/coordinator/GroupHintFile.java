package io.seglog.groups.coordinator;

import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.GroupCopy;
import io.seglog.protocol.message.GroupHints;
import io.seglog.protocol.message.GroupSnapshot;
import io.seglog.protocol.message.TopicSnapshot;
import io.seglog.runtime.Host;
import io.seglog.runtime.disk.AtomicFile;
import io.seglog.runtime.disk.Disk;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Persists what neither a shard nor a member can restore after all its holders have stopped: the
 * restart marks, the ids of the topics that Kafka members read, the members of groups without
 * topics, and the {@link CopyTombstones}. No request waits for the file, which may be stale, absent
 * or damaged.
 */
final class GroupHintFile {
  private static final Logger LOG = LoggerFactory.getLogger(GroupHintFile.class);
  private static final String PATH = "groups.hints";
  private static final int VERSION = 1;
  private static final long MIN_WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Limits the writes to 1 MB/s. */
  private static final long WRITE_INTERVAL_NANOS_PER_BYTE = 1000;

  /** Unlike a mark, a copy may get no tombstone when its group ends. */
  private static final long MAX_COPY_AGE_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final CoordinatorContext context;
  private final GroupTable table;
  private final AtomicFile file;
  private final Host host;

  /** Created for the first write. */
  private @Nullable Executor worker;

  private boolean hasChanges;

  /** Whether a write, or the interval after it, is in progress. */
  private boolean isWriting;

  /** Confined to the worker. */
  private boolean hasLastWriteFailed;

  GroupHintFile(CoordinatorContext context, GroupTable table, Disk disk, Host host) {
    this.context = context;
    this.table = table;
    this.host = host;
    file = new AtomicFile(disk, PATH, VERSION);
  }

  /** Loads the file, and rewrites it after each later change. Blocks. */
  void startPersistence() {
    try {
      var hints = GroupHints.parseFrom(file.readPayload().orElse(new byte[0]));
      hints.getRestartMarksList().forEach(context.restartMarkCache()::mergeReplica);
      hints.getCopyTombstonesList().forEach(context.copyTombstones()::mergeTombstone);
      if (getEpochMillis() - hints.getSavedAtMillis() <= MAX_COPY_AGE_MILLIS) {
        hints.getCopiesList().forEach(table.getCopies()::storePersistedCopy);
      }
    } catch (IOException | MalformedDataException e) {
      LOG.warn("starting without {}: {}", PATH, e.getMessage());
    }
    context.restartMarkCache().setChangeListener(this::requestWrite);
    context.copyTombstones().setChangeListener(this::requestWrite);
    table.getCopies().setChangeListener(this::requestWrite);
  }

  /** Members with topics lose nothing by joining again, so only their topic ids are kept. */
  static GroupSnapshot selectPersistentState(GroupSnapshot copy) {
    if (copy.getTopicsCount() == 0) {
      return copy;
    }
    var state = GroupSnapshot.newBuilder();
    for (TopicSnapshot topic : copy.getTopicsList()) {
      if (topic.hasReadTopicId()) {
        state
            .addTopicsBuilder()
            .setName(topic.getName())
            .setReadTopicId(topic.getReadTopicId())
            .setReadEpoch(topic.getReadEpoch());
      }
    }
    return state.build();
  }

  private void requestWrite() {
    hasChanges = true;
    if (!isWriting) {
      isWriting = true;
      context.getEventLoop().execute(this::writeChanges);
    }
  }

  private void writeChanges() {
    isWriting = hasChanges;
    hasChanges = false;
    if (!isWriting) {
      return;
    }
    if (worker == null) {
      worker = host.createWorker("group-hints");
    }
    var hints =
        GroupHints.newBuilder()
            .setSavedAtMillis(getEpochMillis())
            .addAllRestartMarks(context.restartMarkCache().listReplicas())
            .addAllCopyTombstones(context.copyTombstones().listTombstones());
    var copiesByGroup = table.getCopies().captureCopies();
    worker.execute(() -> {
      copiesByGroup.forEach((name, copy) ->
          hints.addCopies(
              GroupCopy.newBuilder().setGroup(name).setSnapshot(selectPersistentState(copy))));
      writePayload(hints.build().toByteArray());
    });
  }

  private void writePayload(byte[] payload) {
    try {
      file.writePayload(payload);
      hasLastWriteFailed = false;
    } catch (IOException e) {
      if (!hasLastWriteFailed) {
        LOG.warn("cannot write {}: {}", PATH, e.getMessage());
      }
      hasLastWriteFailed = true;
      context.getEventLoop().execute(this::requestWrite);
    }
    long intervalNanos = MIN_WRITE_INTERVAL_NANOS + WRITE_INTERVAL_NANOS_PER_BYTE * payload.length;
    context
        .getEventLoop()
        .execute(() -> context.getEventLoop().schedule(intervalNanos, this::writeChanges));
  }

  private long getEpochMillis() {
    return context.shards().environment().clock().getEpochMillis();
  }
}
