package io.seglog.benchmarks.storage;

import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.system.FileSystemDisk;
import io.seglog.runtime.system.SystemHost;
import io.seglog.storage.SegmentStore;
import io.seglog.storage.SegmentStores;
import io.seglog.storage.StorageSettings;
import io.seglog.storage.StoredSegment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Measures appends, then a restart, then cold reads, on several stores that share one disk. */
@Command(name = "storage-benchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class StorageBenchmark implements Callable<Integer> {
  /** The code is already compiled after the restart, but the tail cache is allocated again. */
  private static final double SECOND_WARMUP_SECONDS = 2;

  @Parameters(description = "Directory to create for the data. It is not deleted afterward.")
  private Path directory = Path.of("");

  @Option(names = "--stores", description = "Number of stores; each stands for one broker.")
  private int storeCount = 6;

  @Option(names = "--set", description = "A storage setting, as KEY=VALUE.")
  private Map<String, String> settingValues = new HashMap<>();

  @Option(names = "--read-from", description = "Rank of the first topic to read; 0 is the hottest.")
  private int firstReadRank;

  @Option(names = "--read-topics", description = "Number of topics to read after the restart.")
  private int readTopicCount;

  @Option(names = "--read-ranges", description = "Number of ranges to read in each topic.")
  private int readRangeCount = Integer.MAX_VALUE;

  @Option(names = "--readers", description = "Segments that each store reads at a time.")
  private int readerCount = 16;

  @Option(
      names = "--rate-during-read",
      description = "Batches/s per store to append during the reads.")
  private long batchesPerSecondDuringRead;

  @Option(names = "--reuse", description = "Skip the appends, and open the data of an earlier run.")
  private boolean reusesDirectory;

  @Option(
      names = "--idle-seconds",
      description = "Delay before the reads, in which the cleaner sorts log files.")
  private double idleSeconds;

  @Mixin private AppendLoad.Options appendOptions = new AppendLoad.Options();

  private final SystemHost host = new SystemHost(StorageBenchmark::exitAfterError);
  private final List<Environment> environments = new ArrayList<>();
  private final List<FileSystemDisk> disks = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StorageBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    var settings = new Settings(settingValues);
    settings.validateValues(StorageSettings.ALL);
    if (!reusesDirectory) {
      Files.createDirectory(directory);
    }
    for (int i = 0; i < storeCount; i++) {
      environments.add(host.createEnvironment("data-" + i));
      disks.add(new FileSystemDisk(directory.resolve("store-" + i)));
    }
    if (!reusesDirectory) {
      measureAppends(openStores(settings));
    }
    List<SegmentStore> stores = measureRestart(settings);
    Thread.sleep((long) (1000 * idleSeconds));
    if (readTopicCount > 0) {
      measureReads(stores);
    }
    closeStores(stores);
    return 0;
  }

  private void measureAppends(List<SegmentStore> stores) throws InterruptedException {
    List<AppendLoad> loads = startAppends(stores);
    Thread.sleep((long) (1000 * appendOptions.measuredSeconds));
    stopAppends(loads, appendOptions.measuredSeconds);
    double appendedBytes = (double) getMetric("appended_bytes");
    long cpuNanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    System.out.printf(
        "per payload byte: %.3f written (%.3f by the kernel's count), %.2f read, %.1f CPU ns%n",
        getMetric("written_bytes") / appendedBytes,
        readDeviceCounter("write_bytes") / appendedBytes,
        getMetric("read_bytes") / appendedBytes,
        cpuNanos / appendedBytes);
    System.out.printf(
        "disk: %.0f%% full%n",
        100 - 100.0 * disks.getFirst().getFreeBytes() / disks.getFirst().getTotalBytes());
    closeStores(stores);
  }

  private void closeStores(List<SegmentStore> stores) {
    runOnLoops((i, callback) -> stores.get(i).close(() -> callback.accept(i)));
  }

  private List<SegmentStore> measureRestart(Settings settings) {
    long startNanos = System.nanoTime();
    List<SegmentStore> stores = openStores(settings);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long storedBytes =
        sumOnLoops((i, callback) ->
            callback.accept(
                stores.get(i).listSegments().stream()
                    .mapToLong(StoredSegment::getSizeBytes)
                    .sum()));
    System.out.printf(
        "restart: %.2f s with %.1f GB in %d segments%n",
        seconds,
        storedBytes / 1e9,
        sumOnLoops((i, callback) -> callback.accept((long) stores.get(i).getSegmentCount())));
    return stores;
  }

  private List<AppendLoad> startAppends(List<SegmentStore> stores) throws InterruptedException {
    List<AppendLoad> loads =
        runOnLoops((i, callback) -> {
          var load = new AppendLoad(environments.get(i), stores.get(i), appendOptions);
          load.startLoad();
          callback.accept(load);
        });
    Thread.sleep((long) (1000 * appendOptions.warmupSeconds));
    return loads;
  }

  private void stopAppends(List<AppendLoad> loads, double seconds) {
    var latency = new Histogram(3);
    this.<Histogram>runOnLoops((i, callback) -> callback.accept(loads.get(i).stopLoad()))
        .forEach(latency::add);
    System.out.printf(
        "append: %.0f batches/s, p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
        latency.getTotalCount() / seconds,
        latency.getValueAtPercentile(50) / 1e6,
        latency.getValueAtPercentile(99) / 1e6,
        latency.getMaxValue() / 1e6);
  }

  private void measureReads(List<SegmentStore> stores) throws InterruptedException {
    List<List<StoredSegment>> segments =
        runOnLoops((i, callback) ->
            callback.accept(
                stores.get(i).listSegments().stream().filter(this::isSelectedForReading).toList()));
    appendOptions.batchesPerSecond = batchesPerSecondDuringRead;
    appendOptions.warmupSeconds = SECOND_WARMUP_SECONDS;
    List<AppendLoad> appendLoads =
        batchesPerSecondDuringRead > 0 ? startAppends(stores) : List.of();
    long startNanos = System.nanoTime();
    long initialDeviceBytes = readDeviceCounter("read_bytes");
    long readBytes =
        sumOnLoops((i, callback) -> new ReadLoad(segments.get(i), callback).startLoad(readerCount));
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "read: %.0f MB/s, %.1f MB in %.2f s, %.2f device bytes per byte%n",
        readBytes / 1e6 / seconds,
        readBytes / 1e6,
        seconds,
        (double) (readDeviceCounter("read_bytes") - initialDeviceBytes) / readBytes);
    if (!appendLoads.isEmpty()) {
      stopAppends(appendLoads, seconds);
    }
  }

  private boolean isSelectedForReading(StoredSegment segment) {
    long rank = AppendLoad.getTopicRank(segment);
    return segment.getSizeBytes() > 0
        && segment.getSegmentId().rangeId().index() < readRangeCount
        && rank >= firstReadRank
        && rank - firstReadRank < readTopicCount;
  }

  private List<SegmentStore> openStores(Settings settings) {
    return runOnLoops((i, callback) ->
        SegmentStores.openStore(
            host,
            environments.get(i),
            disks.get(i),
            settings,
            0,
            1,
            result -> callback.accept(result.getValue())));
  }

  private long sumOnLoops(BiConsumer<Integer, Consumer<Long>> operation) {
    return runOnLoops(operation).stream().mapToLong(Long::longValue).sum();
  }

  /** Starts {@code operation} on the loop of each store, and waits for all results. */
  private <T> List<T> runOnLoops(BiConsumer<Integer, Consumer<T>> operation) {
    List<CompletableFuture<T>> results = new ArrayList<>();
    for (Environment environment : environments) {
      int storeIndex = results.size();
      var result = new CompletableFuture<T>();
      results.add(result);
      environment.eventLoop().execute(() -> operation.accept(storeIndex, result::complete));
    }
    return results.stream().map(CompletableFuture::join).toList();
  }

  private long getMetric(String name) {
    return host.getMetrics().getValue("storage_" + name);
  }

  /** Returns a counter of this process's block I/O, or 0 on a system without {@code /proc}. */
  private static long readDeviceCounter(String name) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/io"))) {
      return lines
          .filter(line -> line.startsWith(name + ": "))
          .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
          .sum();
    } catch (IOException e) {
      return 0;
    }
  }

  private static void exitAfterError(Throwable error) {
    LoggerFactory.getLogger(StorageBenchmark.class).error("The benchmark failed", error);
    Runtime.getRuntime().halt(1);
  }
}
