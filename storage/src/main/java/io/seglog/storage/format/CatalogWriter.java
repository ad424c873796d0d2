package io.seglog.storage.format;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * Writes each catalog from the previous one and the replicas that changed, so that the event loop
 * does not visit the others. Used by one thread at a time.
 */
public final class CatalogWriter {
  private ByteBuf previousEntries = Unpooled.EMPTY_BUFFER;

  /**
   * Durably replaces both copies, one after the other.
   *
   * @param changes the new header, and the replicas that were added or changed
   */
  public void writeCatalog(
      StoreDirectory directory, Catalog changes, Set<Long> deletedSegmentNumbers)
      throws IOException {
    ByteBuf payload =
        Unpooled.buffer(
            Catalog.HEADER_BYTES
                + previousEntries.readableBytes()
                + changes.segments().size() * Catalog.ENTRY_BYTES);
    changes.writeHeader(payload);
    List<Catalog.SegmentState> states = new ArrayList<>(changes.segments());
    states.sort(Comparator.comparingLong(Catalog.SegmentState::segmentNumber));
    for (Catalog.SegmentState state : states) {
      copyEntriesBefore(state.segmentNumber(), deletedSegmentNumbers, payload);
      state.writeTo(payload);
    }
    copyEntriesBefore(Long.MAX_VALUE, deletedSegmentNumbers, payload);
    byte[] bytes = ByteBufUtil.getBytes(payload);
    previousEntries = Unpooled.wrappedBuffer(bytes).skipBytes(Catalog.HEADER_BYTES);
    Catalog.writePayload(directory, bytes);
  }

  /** Also skips the previous entry of {@code limitNumber}, if there is one. */
  private void copyEntriesBefore(long limitNumber, Set<Long> deletedNumbers, ByteBuf payload) {
    while (previousEntries.isReadable()) {
      long number = previousEntries.getLong(previousEntries.readerIndex());
      if (number > limitNumber) {
        return;
      }
      if (number == limitNumber || deletedNumbers.contains(number)) {
        previousEntries.skipBytes(Catalog.ENTRY_BYTES);
      } else {
        payload.writeBytes(previousEntries, Catalog.ENTRY_BYTES);
      }
    }
  }
}
