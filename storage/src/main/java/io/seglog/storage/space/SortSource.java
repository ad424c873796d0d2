package io.seglog.storage.space;

import io.seglog.storage.log.BatchRun;
import io.seglog.storage.log.BatchSource;

/** The memory from which a pass takes the batches of its extents. */
interface SortSource extends BatchSource {
  /** Describes the next unread batches of {@code source} in {@code run}, and advances past them. */
  void readNextRun(SourceExtent source, BatchRun run);
}
