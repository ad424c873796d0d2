package io.seglog.storage.recovery;

import io.seglog.protocol.MalformedDataException;
import io.seglog.storage.StoredSegment;
import io.seglog.storage.context.StoreMetrics;
import io.seglog.storage.format.Frame;
import io.seglog.storage.format.SegmentEvent;
import io.seglog.storage.inventory.DataFile;
import io.seglog.storage.inventory.Inventory;
import io.seglog.storage.inventory.Replica;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies the frames after a checkpoint to the inventory. Only the last frame can be a torn write.
 * A defect in any earlier one is damage to synced data, and marks the affected replicas.
 */
final class LogReplay {
  private record LocatedFrame(DataFile file, Frame frame) {}

  private final Inventory inventory;
  private final StoreMetrics metrics;

  /**
   * The replicas whose last batches may be in frames with unreadable headers, and the first file
   * that may hold those.
   */
  private final Map<Replica, DataFile> gapFilesByReplica = new LinkedHashMap<>();

  private @Nullable LocatedFrame lastFrame;
  private @Nullable LocatedFrame lastAppliedFrame;

  /** The first file that may hold the most recently lost frames. */
  private @Nullable DataFile gapFile;

  LogReplay(Inventory inventory, StoreMetrics metrics) {
    this.inventory = inventory;
    this.metrics = metrics;
  }

  /** Takes the next frame that has an intact header. */
  void addFrame(DataFile file, Frame frame) {
    if (lastFrame != null) {
      applyFrame(lastFrame.file, lastFrame.frame);
    }
    if (frame.header().sequence() != inventory.nextFrameSequence) {
      recoverLostFrames(file, frame.header());
    }
    lastFrame = new LocatedFrame(file, frame);
  }

  /** Returns whether {@code header} repeats all events since the last added frame. */
  boolean canContinueWith(Frame.Header header) {
    long nextSequence =
        lastFrame == null ? inventory.nextFrameSequence : lastFrame.frame.header().sequence() + 1;
    return header.sequence() == nextSequence
        || (header.firstRepeatedSequence() <= nextSequence && nextSequence < header.sequence());
  }

  /** Returns whether an applied frame proves that {@code position} of {@code file} was synced. */
  boolean isSynced(DataFile file, long position) {
    return lastAppliedFrame != null
        && (file.name.number() < lastAppliedFrame.file.name.number()
            || (file.equals(lastAppliedFrame.file)
                && position < lastAppliedFrame.frame.endPosition()));
  }

  void finishReplay() {
    if (lastFrame != null) {
      if (lastFrame.frame.isIntact()) {
        applyFrame(lastFrame.file, lastFrame.frame);
      } else {
        metrics.tornFrames.increment();
      }
      DataFile lastFile = lastFrame.file;
      gapFilesByReplica.forEach((replica, firstFile) -> {
        if (!replica.deleted) {
          inventory.markUnknownEnd(replica, firstFile, lastFile);
        }
      });
    }
  }

  private void recoverLostFrames(DataFile file, Frame.Header nextFrame) {
    if (!canContinueWith(nextFrame)) {
      // Opening the store could report a replica that these frames created as absent.
      throw new MalformedDataException(
          "the synced frames with sequences [%d, %d) are unreadable, in or before log fileNumber=%d"
              .formatted(inventory.nextFrameSequence, nextFrame.sequence(), file.name.number()));
    }
    gapFile = lastFrame == null ? file : lastFrame.file;
    metrics.lostFrames.add(nextFrame.sequence() - inventory.nextFrameSequence);
    nextFrame.repeatedEvents().forEach(this::applyEvent);
    for (Replica replica : inventory.listReplicas()) {
      if (replica.sealedEndOffset == StoredSegment.NOT_SEALED
          || replica.endOffset < replica.sealedEndOffset) {
        gapFilesByReplica.putIfAbsent(replica, gapFile);
      }
    }
  }

  private void applyFrame(DataFile file, Frame frame) {
    inventory.nextFrameSequence = frame.header().sequence() + 1;
    lastAppliedFrame = new LocatedFrame(file, frame);
    frame.header().events().forEach(this::applyEvent);
    for (Frame.Chunk chunk : frame.chunks()) {
      Replica replica = inventory.findReplica(chunk.segmentNumber());
      if (replica != null) {
        applyChunk(file, replica, chunk);
      }
    }
  }

  /** A catalog page that is newer than the root omits the replicas that were deleted meanwhile. */
  private void applyEvent(SegmentEvent event) {
    if (event.type() == SegmentEvent.Type.CREATE
        || event.type() == SegmentEvent.Type.CREATE_REPLACEMENT
        || inventory.findReplica(event.segmentNumber()) != null) {
      inventory.applyEvent(event);
    }
  }

  private void applyChunk(DataFile file, Replica replica, Frame.Chunk chunk) {
    if (chunk.intact()) {
      // Its base offset shows whether a lost frame held batches of this replica.
      gapFilesByReplica.remove(replica);
    }
    replica.damaged |= !chunk.intact() || chunk.baseOffset() != replica.endOffset;
    long baseOffset = chunk.intact() ? chunk.baseOffset() : replica.endOffset;
    if (baseOffset > replica.endOffset && gapFile != null) {
      // A read finds the lost frames through this span if their sectors recover.
      inventory.recordAppend(replica, gapFile, replica.endOffset, baseOffset, 0, -1);
    }
    inventory.recordAppend(
        replica,
        file,
        baseOffset,
        baseOffset + chunk.recordCount(),
        chunk.payloadBytes(),
        chunk.maxTimestamp());
    if (chunk.intact()) {
      file.getIndexBuilder().addChunk(chunk);
    }
  }
}
