package io.seglog.storage.log;

import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the pages of which readers hold slices. A slow consumer keeps a whole page allocated after
 * its eviction, so that page continues to count toward the capacity of the cache.
 */
final class PageLender {
  private final long maxLentBytes;
  private final List<CachePage> lentPages = new ArrayList<>();
  private long lentBytes;
  private long evictedBytes;

  PageLender(long maxLentBytes) {
    this.maxLentBytes = maxLentBytes;
  }

  /** Returns whether the caller may retain a slice of {@code page}, which it must do at once. */
  boolean tryLendPage(CachePage page) {
    if (page.lent) {
      return true;
    }
    if (lentBytes + page.getCapacityBytes() > maxLentBytes) {
      reclaimPages();
      if (lentBytes + page.getCapacityBytes() > maxLentBytes) {
        return false;
      }
    }
    page.lent = true;
    page.addHolder();
    lentPages.add(page);
    lentBytes += page.getCapacityBytes();
    return true;
  }

  void recordEviction(CachePage page) {
    if (page.lent) {
      page.evictedWhileLent = true;
      evictedBytes += page.getCapacityBytes();
    }
  }

  /** Takes back the pages whose slices were all released. */
  void reclaimPages() {
    lentPages.removeIf(page -> {
      if (page.buffer.refCnt() > 1) {
        return false;
      }
      lentBytes -= page.getCapacityBytes();
      evictedBytes -= page.evictedWhileLent ? page.getCapacityBytes() : 0;
      page.lent = false;
      page.removeHolder();
      return true;
    });
  }

  long getLentBytes() {
    return lentBytes;
  }

  /** Returns the size of the lent pages that have left the cache. */
  long getEvictedBytes() {
    return evictedBytes;
  }

  /** Leaves each page to its last slice. */
  void close() {
    lentPages.forEach(CachePage::removeHolder);
    lentPages.clear();
    lentBytes = 0;
    evictedBytes = 0;
  }
}
