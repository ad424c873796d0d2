package io.seglog.metadata.hosting;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seglog.metadata.hosting.ShardApplication.ChildState;
import io.seglog.metadata.hosting.ShardApplication.Restorer;
import io.seglog.protocol.MalformedDataException;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.Configuration;
import io.seglog.protocol.message.raft.LogPosition;
import io.seglog.protocol.message.raft.SnapshotHeader;
import io.seglog.raft.RaftSnapshot;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first snapshot of a child. The parent's snapshots include it until every voter of the child
 * has it, because a voter that installs one of them never applies the split.
 */
final class RetainedChild {
  record FirstState(RaftSnapshot snapshot, @Nullable Restorer restorer) {}

  private final SnapshotHeader header;
  private @Nullable Supplier<ChildState> encoder;
  private volatile List<ByteString> chunks;

  /**
   * The child continues from the {@code position} of the entry with {@code parentConfiguration}.
   */
  RetainedChild(
      LogPosition position,
      Configuration parentConfiguration,
      ShardInfo child,
      Supplier<ChildState> encoder) {
    this.encoder = encoder;
    chunks = List.of();
    header =
        SnapshotHeader.newBuilder()
            .setLastPosition(position)
            .setConfiguration(parentConfiguration.toBuilder().setGroupContext(child.toByteString()))
            .build();
  }

  /** Reads the start of a snapshot from {@link #prependTo}. */
  RetainedChild(List<ByteString> snapshotChunks) {
    try {
      header = SnapshotHeader.parseFrom(snapshotChunks.getFirst());
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("the first chunk is not a SnapshotHeader", e);
    }
    chunks = List.copyOf(snapshotChunks.subList(1, 1 + header.getChunkCount()));
  }

  /** Returns the position of the split in the parent's log. */
  LogPosition getPosition() {
    return header.getLastPosition();
  }

  Configuration getConfiguration() {
    return header.getConfiguration();
  }

  long getSizeBytes() {
    return chunks.stream().mapToLong(ByteString::size).sum();
  }

  /** The first call after a local split blocks, and is the only one that returns a restorer. */
  synchronized FirstState encodeState() {
    Restorer restorer = null;
    if (encoder != null) {
      ChildState state = encoder.get();
      encoder = null;
      chunks = state.chunks();
      restorer = state.restorer();
    }
    return new FirstState(RaftSnapshot.fromHeader(header, chunks), restorer);
  }

  /** Returns the child's header and chunks, followed by {@code parentChunks}. Blocks. */
  List<ByteString> prependTo(List<ByteString> parentChunks) {
    RaftSnapshot snapshot = encodeState().snapshot();
    return Stream.of(List.of(snapshot.toHeader().toByteString()), snapshot.chunks(), parentChunks)
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the parent's part of the {@code snapshotChunks} from which this child was read. */
  List<ByteString> removeFrom(List<ByteString> snapshotChunks) {
    return snapshotChunks.subList(1 + chunks.size(), snapshotChunks.size());
  }
}
