package io.seglog.storage;

import io.seglog.runtime.config.Setting;
import java.util.List;

/** The broker settings of the segment stores. */
public final class StorageSettings {
  public static final Setting<Long> CACHE_BYTES =
      Setting.ofBytes(
          "storage.cache.bytes",
          "256MiB",
          "4KiB",
          "Memory for recently appended batches, divided among the data loops. The limits of the"
              + " write backlog and of the in-memory index are proportional to it.");
  public static final Setting<Long> FILE_BYTES =
      Setting.ofBytes(
          "storage.file.bytes",
          "64MiB",
          "16KiB",
          "Size of a data file, the unit in which disk space is reclaimed. Recovery and the cleaner"
              + " buffer one file per data loop. Values above 1GiB act as 1GiB.");
  public static final Setting<Long> RESERVED_BYTES =
      Setting.ofBytes(
          "storage.reserved.bytes",
          "1GiB",
          "16KiB",
          "Free disk space kept for metadata, deletes and the cleaner. A broker takes no new"
              + " segments below twice this value, and no appends below it.");
  public static final Setting<Long> BACKGROUND_BYTES_PER_SECOND =
      Setting.ofBytes(
          "storage.background.bytes.per.second",
          "64MiB",
          "0",
          "While appends use less than this rate, the cleaner uses the rest to sort old log files"
              + " by segment, which speeds up catch-up reads. Cleaning that is needed for disk"
              + " space or memory is not limited.");
  public static final Setting<Integer> READ_THREADS =
      Setting.ofInteger(
          "storage.read.threads",
          8,
          1,
          256,
          "Maximum concurrent disk reads, divided among the data loops.");
  public static final Setting<Long> HUNG_TIMEOUT =
      Setting.ofNanos(
          "storage.hung.timeout",
          "3s",
          "500ms",
          "Duration of one group commit after which the disk counts as hung, and active segments"
              + " move to other brokers.");

  public static final List<Setting<?>> ALL =
      List.of(
          CACHE_BYTES,
          FILE_BYTES,
          RESERVED_BYTES,
          BACKGROUND_BYTES_PER_SECOND,
          READ_THREADS,
          HUNG_TIMEOUT);

  private StorageSettings() {}
}
