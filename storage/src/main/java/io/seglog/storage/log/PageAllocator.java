package io.seglog.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.seglog.storage.context.DiskWorker;
import io.seglog.storage.context.StoreContext;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Supplies the pages of a growing tail cache. The first write to new memory faults, which can take
 * milliseconds per page in a virtual machine, so a worker does that ahead of time.
 */
public final class PageAllocator {
  private static final int PREPARED_PAGE_COUNT = 2;

  /** Smaller pages are not worth a task, and belong to brokers that are short of memory. */
  private static final int MIN_PREPARED_PAGE_BYTES = 1 << 20;

  private static final int MEMORY_PAGE_BYTES = 4096;

  private final ByteBufAllocator allocator;
  private final DiskWorker worker;
  private final int pageBytes;
  private final Deque<ByteBuf> preparedPages = new ArrayDeque<>();
  private int pendingPageCount;

  public PageAllocator(StoreContext context, DiskWorker worker) {
    this.worker = worker;
    allocator = context.environment().allocator();
    pageBytes = context.limits().getCachePageBytes();
  }

  ByteBuf allocatePage(int sizeBytes) {
    ByteBuf page = sizeBytes == pageBytes ? preparedPages.poll() : null;
    while (pageBytes >= MIN_PREPARED_PAGE_BYTES
        && preparedPages.size() + pendingPageCount < PREPARED_PAGE_COUNT) {
      pendingPageCount++;
      worker.submitQuery(this::createTouchedPage, this::addPreparedPage, _ -> pendingPageCount--);
    }
    return page != null ? page : allocator.buffer(sizeBytes, sizeBytes);
  }

  /** Follows the last task of the worker. */
  void releasePages() {
    preparedPages.forEach(ByteBuf::release);
    preparedPages.clear();
  }

  private ByteBuf createTouchedPage() {
    ByteBuf page = allocator.buffer(pageBytes, pageBytes);
    for (int index = 0; index < pageBytes; index += MEMORY_PAGE_BYTES) {
      page.setByte(index, 0);
    }
    return page;
  }

  private void addPreparedPage(ByteBuf page) {
    pendingPageCount--;
    preparedPages.add(page);
  }
}
