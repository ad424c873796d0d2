package io.seglog.storage.index;

import java.io.IOException;
import java.util.List;
import java.util.function.LongPredicate;

/** Locates the chunks of segments in one data file. */
public interface FileIndex {
  /** Returns the extents of the segments whose numbers match {@code filter}, in index order. */
  List<Extent> listExtents(LongPredicate filter) throws IOException;

  /** Returns the extents of one segment in offset order. */
  List<Extent> findExtents(long segmentNumber) throws IOException;

  ChunkTable readTable(Extent extent) throws IOException;
}
