package io.seglog.raft;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.raft.AppendRejection;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.Rejoin;
import io.seglog.protocol.message.raft.SnapshotChunk;
import io.seglog.protocol.message.raft.SnapshotHeader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The application's state, the configuration and each member's last Rejoin entry after the entry at
 * {@code lastPosition}.
 */
public record RaftSnapshot(
    LogPosition lastPosition,
    Configuration configuration,
    List<Rejoin> rejoins,
    List<ByteString> chunks) {
  /** The state before the first entry. */
  public static final RaftSnapshot EMPTY =
      new RaftSnapshot(LogPositions.ZERO, Configuration.getDefaultInstance(), List.of(), List.of());

  public RaftSnapshot {
    rejoins = List.copyOf(rejoins);
    chunks = List.copyOf(chunks);
  }

  public static RaftSnapshot fromHeader(SnapshotHeader header, List<ByteString> chunks) {
    return new RaftSnapshot(
        header.getLastPosition(), header.getConfiguration(), header.getRejoinsList(), chunks);
  }

  public SnapshotHeader toHeader() {
    return SnapshotHeader.newBuilder()
        .setLastPosition(lastPosition)
        .setConfiguration(configuration)
        .addAllRejoins(rejoins)
        .setChunkCount(chunks.size())
        .build();
  }

  public long getLastIndex() {
    return lastPosition.getIndex();
  }

  long getSizeBytes() {
    return chunks.stream().mapToLong(ByteString::size).sum();
  }

  int countReceivedChunks(AppendRejection rejection) {
    return rejection.getSnapshotIndex() == getLastIndex() ? rejection.getReceivedChunkCount() : 0;
  }

  /** Returns a copy whose first {@code chunkCount} chunks are empty, and so retain no memory. */
  RaftSnapshot releaseChunks(int chunkCount) {
    var remainingChunks = new ArrayList<>(chunks);
    Collections.fill(remainingChunks.subList(0, chunkCount), ByteString.EMPTY);
    return new RaftSnapshot(lastPosition, configuration, rejoins, remainingChunks);
  }

  /** Returns the chunk that the sender of {@code rejection} needs next. */
  SnapshotChunk createNextChunk(AppendRejection rejection) {
    int chunkIndex = countReceivedChunks(rejection);
    return SnapshotChunk.newBuilder()
        .setHeader(toHeader())
        .setChunkIndex(chunkIndex)
        .setData(chunks.isEmpty() ? ByteString.EMPTY : chunks.get(chunkIndex))
        .build();
  }
}
