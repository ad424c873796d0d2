package io.seglog.storage.space;

import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.disk.DiskFile.Region;
import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import io.seglog.storage.context.StoreLimits;
import io.seglog.storage.format.FileTail;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.FileCursor;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.log.SharedLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Frees the space of deleted replicas inside final files, without copying the live ones. It handles
 * one file at a time, in paced steps.
 */
public final class HolePuncher {
  /** A file that still gets deletes is usually expiring, and is soon removed as a whole. */
  private static final int MIN_TICKS_SINCE_DELETE = 60 * StoreLimits.TICKS_PER_SECOND;

  private static final double URGENT_GARBAGE_RATIO = 0.005;
  private static final double BACKGROUND_GARBAGE_RATIO = 0.05;
  private static final int MAX_REGIONS_PER_STEP = 16;
  private static final int IDLE_TIME_FACTOR = 3;

  private final StoreContext context;
  private final Inventory inventory;
  private final DiskSpace space;
  private final SharedLog log;
  private final DiskWorker worker;
  private final Consumer<IOException> errorHandler;
  private final FileCursor cursor;
  private boolean running;
  private boolean closed;

  public HolePuncher(
      StoreContext context,
      Inventory inventory,
      DiskSpace space,
      SharedLog log,
      DiskWorker worker,
      Consumer<IOException> errorHandler) {
    this.context = context;
    this.inventory = inventory;
    this.space = space;
    this.log = log;
    this.worker = worker;
    this.errorHandler = errorHandler;
    cursor = new FileCursor(inventory.files);
  }

  /** Starts on the file with the most garbage, if one is due and none is in progress. */
  public void startNextFile() {
    if (running || closed) {
      return;
    }
    Optional<DataFile> file =
        cursor.getSlice().stream()
            .filter(this::isDue)
            .max(Comparator.comparingInt(DataFile::getGarbageBytes));
    cursor.finishVisit(file.isPresent());
    file.ifPresent(selectedFile -> new FileTask(selectedFile).start());
  }

  public void close() {
    closed = true;
  }

  private boolean isDue(DataFile file) {
    if (!file.hasUnpunchedGarbage) {
      return false;
    }
    if (space.isGarbageUrgent()) {
      return file.getGarbageRatio() >= URGENT_GARBAGE_RATIO;
    }
    // A bulk file whose batches expire at once is recycled, unless it has holes.
    if (file.bulk
        && inventory.files.tickCount - file.completionTick < CleaningPolicy.MIN_AGE_TICKS) {
      return false;
    }
    return file.getGarbageRatio() >= BACKGROUND_GARBAGE_RATIO
        && (space.exceedsGarbageThreshold()
            || inventory.files.tickCount - file.lastDeleteTick >= MIN_TICKS_SINCE_DELETE);
  }

  private final class FileTask {
    private final DataFile file;
    private final Deque<Region> remainingHoles = new ArrayDeque<>();
    private final int initialLiveBytes;
    private int holeBytes;

    FileTask(DataFile file) {
      this.file = file;
      initialLiveBytes = file.usage.sizeBytes();
    }

    void start() {
      running = true;
      file.readerCount++;
      LongPredicate isSegmentLive = number -> inventory.findReplica(number) != null;
      worker.submitQuery(
          () ->
              inventory.files.indexes.queryIndexFile(
                  file,
                  index -> {
                    index.loadContents();
                    return HoleFinder.findHoles(
                        index, isSegmentLive, /* keepsHeaders= */ file.bulk);
                  }),
          holes -> {
            holes.forEach(this::addHole);
            // A crash would otherwise undo the deletes, but not the holes.
            log.awaitDurability(_ -> startStep());
          },
          this::handleError);
    }

    /** Keeps the tail, without which each start would read the index. */
    private void addHole(Region hole) {
      long maxBytes = FileTail.getPosition(file.sizeBytes) - hole.position();
      if (maxBytes > 0) {
        remainingHoles.add(new Region(hole.position(), (int) Math.min(hole.sizeBytes(), maxBytes)));
      }
    }

    private void startStep() {
      if (closed || log.isStopped()) {
        return;
      }
      List<Region> regions = takeRegions();
      boolean isLastStep = remainingHoles.isEmpty();
      long startNanos = context.getNanoTime();
      worker.submitQuery(
          () -> punchRegions(regions, isLastStep),
          punched -> {
            holeBytes += punched ? regions.stream().mapToInt(Region::sizeBytes).sum() : 0;
            space.awaitNextStep(
                startNanos,
                IDLE_TIME_FACTOR,
                punched && !isLastStep ? this::startStep : this::finish);
          },
          this::handleError);
    }

    private List<Region> takeRegions() {
      List<Region> regions = new ArrayList<>();
      int budgetBytes = FileDeleter.STEP_BYTES;
      while (budgetBytes > 0
          && regions.size() < MAX_REGIONS_PER_STEP
          && !remainingHoles.isEmpty()) {
        Region hole = remainingHoles.remove();
        int sizeBytes = Math.min(hole.sizeBytes(), budgetBytes);
        regions.add(new Region(hole.position(), sizeBytes));
        budgetBytes -= sizeBytes;
        if (sizeBytes < hole.sizeBytes()) {
          remainingHoles.addFirst(
              new Region(hole.position() + sizeBytes, hole.sizeBytes() - sizeBytes));
        }
      }
      return regions;
    }

    private boolean punchRegions(List<Region> regions, boolean syncs) throws IOException {
      try (DiskFile diskFile = context.directory().openDataFile(file.name)) {
        boolean punched = diskFile.punchHoles(regions);
        if (syncs) {
          diskFile.sync();
        }
        return punched;
      }
    }

    private void handleError(IOException error) {
      errorHandler.accept(error);
      finish();
    }

    /** Garbage that remains, as on a file system without holes, is left to the cleaner. */
    private void finish() {
      if (holeBytes > file.holeBytes) {
        context.metrics().punchedBytes.add(holeBytes - file.holeBytes);
        file.holeBytes = holeBytes;
      }
      file.hasUnpunchedGarbage = file.usage.sizeBytes() < initialLiveBytes;
      inventory.files.markChanged(file);
      file.readerCount--;
      running = false;
      startNextFile();
    }
  }
}
