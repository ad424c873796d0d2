package io.seglog.storage.recovery;

import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.context.StoreLimits;
import io.seglog.storage.index.ChunkTable;
import io.seglog.storage.index.Extent;
import io.seglog.storage.index.FileIndex;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.IndexFiles;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.inventory.Replica;
import io.seglog.storage.inventory.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Extends the replicas whose last frames a replay could not read, once their sectors are readable.
 * No read would find such a frame, because only its header has the replica's end offset.
 */
public final class ReplicaExtender {
  private static final int PERIOD_TICKS = 5 * StoreLimits.TICKS_PER_SECOND;

  /** The chunks of {@code extent} after the end of its replica have {@code sizeBytes}. */
  private record Extension(Extent extent, int sizeBytes) {}

  /** {@code isFinal} tells that no index was provisional, so no later search can find more. */
  private record SearchResult(List<Extension> extensions, boolean isFinal) {}

  private final Inventory inventory;
  private final IndexFiles indexes;
  private final Consumer<IOException> errorHandler;
  private final List<Replica> replicas;

  /** Exists only if a replica has an unknown end. A read of a bad sector can block for seconds. */
  private final @Nullable DiskWorker worker;

  private int remainingTickCount;
  private boolean isSearching;

  public ReplicaExtender(
      StoreContext context, Inventory inventory, Consumer<IOException> errorHandler) {
    this.inventory = inventory;
    this.errorHandler = errorHandler;
    indexes = inventory.files.indexes;
    replicas = new ArrayList<>(inventory.listReplicas(replica -> replica.findUnknownEnd() != null));
    worker = replicas.isEmpty() ? null : context.createWorker("extender");
  }

  public void handleTick() {
    if (worker == null || isSearching || replicas.isEmpty() || --remainingTickCount > 0) {
      return;
    }
    remainingTickCount = PERIOD_TICKS;
    replicas.removeIf(replica -> replica.findUnknownEnd() == null);
    Map<Long, Long> endOffsetsByNumber = new HashMap<>();
    Set<DataFile> files = new LinkedHashSet<>();
    for (Replica replica : replicas) {
      Span span = replica.findUnknownEnd();
      if (span != null) {
        endOffsetsByNumber.put(replica.number, replica.endOffset);
        files.addAll(inventory.files.findFiles(span.firstLogNumber, span.lastLogNumber));
      }
    }
    isSearching = true;
    files.forEach(file -> file.readerCount++);
    worker.submitQuery(
        () -> searchFiles(files, endOffsetsByNumber),
        result -> {
          finishSearch(files);
          applyResult(result);
        },
        error -> {
          finishSearch(files);
          errorHandler.accept(error);
        });
  }

  /** Runs {@code callback} once no search uses the files. */
  public void close(Runnable callback) {
    if (worker == null) {
      callback.run();
    } else {
      worker.awaitTasks(callback);
    }
  }

  private void finishSearch(Set<DataFile> files) {
    isSearching = false;
    files.forEach(file -> file.readerCount--);
  }

  private void applyResult(SearchResult result) {
    for (Extension extension : result.extensions) {
      Replica replica = inventory.findReplica(extension.extent.segmentNumber());
      if (replica != null) {
        inventory.extendReplica(replica, extension.extent, extension.sizeBytes);
      }
    }
    if (result.isFinal) {
      replicas.clear();
    }
  }

  /** Blocks. */
  private SearchResult searchFiles(Set<DataFile> files, Map<Long, Long> endOffsetsByNumber)
      throws IOException {
    List<Extension> extensions = new ArrayList<>();
    boolean isFinal = true;
    for (DataFile file : files) {
      indexes.retryBadSectors(file);
      isFinal &= !indexes.isProvisional(file);
      extensions.addAll(
          indexes.queryIndex(file, index -> listExtensions(index, endOffsetsByNumber)));
    }
    extensions.sort(Comparator.comparing(Extension::extent, Extent.ORDER));
    return new SearchResult(extensions, isFinal);
  }

  private static List<Extension> listExtensions(FileIndex index, Map<Long, Long> endOffsetsByNumber)
      throws IOException {
    List<Extension> extensions = new ArrayList<>();
    for (Extent extent : index.listExtents(endOffsetsByNumber::containsKey)) {
      long endOffset = endOffsetsByNumber.getOrDefault(extent.segmentNumber(), Long.MAX_VALUE);
      if (extent.getEndOffset() > endOffset) {
        int sizeBytes = 0;
        for (ChunkTable table = index.readTable(extent); table.advanceCursor(); ) {
          sizeBytes += table.getEndOffset() > endOffset ? table.getPayloadBytes() : 0;
        }
        extensions.add(new Extension(extent, sizeBytes));
      }
    }
    return extensions;
  }
}
