package io.seglog.metadata.hosting;

import com.google.protobuf.ByteString;
import io.seglog.metadata.hosting.ShardApplication.Restorer;
import io.seglog.protocol.message.raft.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes a received snapshot on the worker, while the replica keeps its previous state. */
final class SnapshotDecoder<R> {
  /** The decoded state takes about 1.5 times the heap of its chunks, which stay too. */
  private static final int HEAP_BYTES_PER_SNAPSHOT_BYTE = 3;

  private final int shardId;
  private final HostingContext context;
  private final ShardApplication.Factory<R> factory;
  private @Nullable Decoded decoded;
  private boolean decoding;

  private record Decoded(LogPosition position, Restorer restorer) {}

  SnapshotDecoder(int shardId, HostingContext context, ShardApplication.Factory<R> factory) {
    this.shardId = shardId;
    this.context = context;
    this.factory = factory;
  }

  /**
   * Returns whether {@link #restoreApplication} should run now. It decodes on the loop if there is
   * only one chunk, or if the heap cannot hold the previous state beside the new one.
   */
  boolean prepareSnapshot(LogPosition position, List<ByteString> chunks) {
    if (decoding) {
      return false;
    }
    if (decoded != null && decoded.position().equals(position)) {
      return true;
    }
    decoded = null;
    long sizeBytes = chunks.stream().mapToLong(ByteString::size).sum();
    if (chunks.size() <= 1
        || HEAP_BYTES_PER_SNAPSHOT_BYTE * sizeBytes > factory.computeLogBudgetBytes()) {
      return true;
    }
    decoding = true;
    context
        .snapshotWorker()
        .execute(() -> {
          var result = new Decoded(position, decodeChunks(chunks));
          context
              .environment()
              .eventLoop()
              .execute(() -> {
                decoding = false;
                decoded = result;
              });
        });
    return false;
  }

  void restoreApplication(
      ShardApplication<R> application, LogPosition position, List<ByteString> chunks) {
    Decoded result = decoded;
    decoded = null;
    if (result != null && result.position().equals(position)) {
      result.restorer().restoreState(application);
    } else {
      application.restoreSnapshot(chunks);
    }
  }

  /** Supplies the state of the snapshot at {@code position}, which then needs no decoding. */
  void setDecodedState(LogPosition position, Restorer restorer) {
    decoded = new Decoded(position, restorer);
  }

  /** Releases the state of a transfer that has ended without an installation. */
  void discardState() {
    decoded = null;
  }

  private Restorer decodeChunks(List<ByteString> chunks) {
    try {
      return factory.decodeSnapshot(shardId, chunks);
    } catch (RuntimeException | AssertionError e) {
      // On the worker, the exception would stop the broker instead of this replica only.
      return _ -> {
        throw e;
      };
    }
  }
}
