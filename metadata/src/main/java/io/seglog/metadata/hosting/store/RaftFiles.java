package io.seglog.metadata.hosting.store;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.raft.CopyState;
import io.seglog.protocol.message.raft.JournalBatch;
import io.seglog.protocol.message.raft.JournalRecord;
import io.seglog.protocol.message.raft.RaftRecord;
import io.seglog.protocol.message.raft.SnapshotHeader;
import io.seglog.raft.RaftSnapshot;
import io.seglog.raft.RecordReplay;
import io.seglog.raft.StoredState;
import io.seglog.runtime.disk.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The blocking operations on the journal and the snapshot files. */
final class RaftFiles {
  static final String JOURNAL_PATH = RaftStore.DIRECTORY + "/journal";

  private static final String SNAPSHOT_PREFIX = "snapshot-";
  private static final Pattern SNAPSHOT_NAME = Pattern.compile(SNAPSHOT_PREFIX + "(\\d{1,9})");
  private static final String TEMPORARY_PATH = RaftStore.DIRECTORY + "/replacement.tmp";

  private final Disk disk;
  private final RandomGenerator saltSource;
  private final Consumer<String> damageListener;
  private @Nullable BlockFile journal;
  private JournalEncoder encoder = new JournalEncoder();

  /** {@code damageListener} gets the path of each damaged file during {@link #readStates}. */
  RaftFiles(Disk disk, RandomGenerator saltSource, Consumer<String> damageListener) {
    this.disk = disk;
    this.saltSource = saltSource;
    this.damageListener = damageListener;
  }

  /** Returns the state of each shard by id. Call {@link #replaceJournal} before using it. */
  SortedMap<Integer, StoredState> readStates() throws IOException {
    disk.createDirectory(RaftStore.DIRECTORY);
    disk.syncDirectory("");
    // A process may have stopped between the rename of a snapshot and this sync.
    disk.syncDirectory(RaftStore.DIRECTORY);
    // The snapshots come first, so that the replay can release the commands that they cover.
    SortedMap<Integer, RaftSnapshot> snapshots = new TreeMap<>();
    for (String name : disk.listDirectory(RaftStore.DIRECTORY)) {
      Matcher matcher = SNAPSHOT_NAME.matcher(name);
      if (matcher.matches()) {
        int shardId = Integer.parseInt(matcher.group(1));
        snapshots.put(shardId, readSnapshot(shardId));
      }
    }
    IntFunction<RaftSnapshot> snapshotByShard =
        shardId -> snapshots.getOrDefault(shardId, RaftSnapshot.EMPTY);
    SortedMap<Integer, RecordReplay> replays = new TreeMap<>();
    if (disk.exists(JOURNAL_PATH)) {
      var replay =
          new JournalReplay(replays, shardId -> snapshotByShard.apply(shardId).getLastIndex());
      BlockFile.streamRuns(disk, JOURNAL_PATH, replay);
      if (!replay.finishReplay()) {
        damageListener.accept(JOURNAL_PATH);
      }
    }
    snapshots.forEach((shardId, snapshot) ->
        replays.putIfAbsent(shardId, new RecordReplay(snapshot.getLastIndex())));
    SortedMap<Integer, StoredState> states = new TreeMap<>();
    CopyState copyState = CopyMarker.readState(disk);
    replays.forEach((shardId, replay) ->
        states.put(
            shardId, replay.finishReplay(snapshotByShard.apply(shardId)).withCopyState(copyState)));
    return states;
  }

  long getJournalBytes() {
    return Objects.requireNonNull(journal).getSizeBytes();
  }

  void appendBatch(JournalBatch batch, int growthBytes) throws IOException {
    BlockFile.Payload block = encoder.encodeNextBlock(batch.toBuilder());
    Objects.requireNonNull(journal).setTrailer(encoder.encodeTrailer());
    journal.appendBlock(block, growthBytes);
  }

  void replaceJournal(SortedMap<Integer, RaftRecord> checkpointsByShard) throws IOException {
    List<BlockFile.Payload> blocks = new ArrayList<>();
    encoder = new JournalEncoder();
    checkpointsByShard.forEach((shardId, checkpoint) ->
        blocks.add(
            encoder.encodeNextBlock(addRecord(JournalBatch.newBuilder(), shardId, checkpoint))));
    if (journal != null) {
      journal.close();
    }
    journal = openTemporaryFile();
    journal.setTrailer(encoder.encodeTrailer());
    replaceFile(JOURNAL_PATH, journal, blocks);
  }

  void writeSnapshot(int shardId, RaftSnapshot snapshot) throws IOException {
    List<BlockFile.Payload> blocks = new ArrayList<>();
    blocks.add(snapshot.toHeader()::writeTo);
    snapshot.chunks().forEach(chunk -> blocks.add(chunk::writeTo));
    try (BlockFile file = openTemporaryFile()) {
      replaceFile(getSnapshotPath(shardId), file, blocks);
    }
  }

  void deleteSnapshot(int shardId) throws IOException {
    disk.deleteFile(getSnapshotPath(shardId));
    disk.syncDirectory(RaftStore.DIRECTORY);
  }

  static JournalBatch.Builder addRecord(
      JournalBatch.Builder batch, int shardId, RaftRecord record) {
    return batch.addRecords(JournalRecord.newBuilder().setShardId(shardId).setChange(record));
  }

  static String getSnapshotPath(int shardId) {
    return RaftStore.DIRECTORY + "/" + SNAPSHOT_PREFIX + shardId;
  }

  private RaftSnapshot readSnapshot(int shardId) throws IOException {
    String path = getSnapshotPath(shardId);
    if (!disk.exists(path)) {
      return RaftSnapshot.EMPTY;
    }
    List<ByteString> blocks = BlockFormat.parseFile(path, BlockFile.readFile(disk, path)).blocks();
    if (!blocks.isEmpty()) {
      SnapshotHeader header = SnapshotHeader.parseFrom(blocks.getFirst());
      if (header.getChunkCount() == blocks.size() - 1) {
        return RaftSnapshot.fromHeader(header, blocks.subList(1, blocks.size()));
      }
    }
    damageListener.accept(path);
    return RaftSnapshot.EMPTY;
  }

  private BlockFile openTemporaryFile() throws IOException {
    return new BlockFile(
        disk.openFile(TEMPORARY_PATH, Disk.OpenOption.CREATE), saltSource.nextLong());
  }

  private void replaceFile(String path, BlockFile temporaryFile, List<BlockFile.Payload> blocks)
      throws IOException {
    temporaryFile.writeContents(blocks);
    disk.renameFile(TEMPORARY_PATH, path);
    disk.syncDirectory(RaftStore.DIRECTORY);
  }
}
