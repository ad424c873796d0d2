package io.seglog.runtime.system;

import io.seglog.runtime.ThreadTimes;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads the times of the one thread that uses it. Only Linux reports the wait for a CPU. */
final class SchedulerStatistics {
  private static final int MAX_TEXT_BYTES = 64;

  private final byte[] text = new byte[MAX_TEXT_BYTES];
  private @Nullable RandomAccessFile file;

  ThreadTimes readTimes() {
    if (file == null) {
      openFile();
    }
    if (file == null) {
      return new ThreadTimes(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), 0);
    }
    try {
      file.seek(0);
      String[] fields =
          new String(text, 0, file.read(text), StandardCharsets.US_ASCII).split(" ", -1);
      return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The file stays open for the thread's life. A client's loop never needs the descriptor. */
  private void openFile() {
    try {
      file = new RandomAccessFile("/proc/thread-self/schedstat", "r");
    } catch (IOException e) {
      file = null; // The system has no such file, or the process has no free descriptor.
    }
  }

  void closeFile() {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
