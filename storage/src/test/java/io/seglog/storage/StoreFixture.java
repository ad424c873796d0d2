package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.record.BatchBuilder;
import io.seglog.runtime.Environment;
import io.seglog.runtime.config.Settings;
import io.seglog.runtime.disk.Disk;
import io.seglog.runtime.disk.DiskFile;
import io.seglog.runtime.disk.MirroredFile;
import io.seglog.runtime.simulated.SimulatedDisk;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.SimulatedProcess;
import io.seglog.runtime.simulated.Simulator;
import io.seglog.storage.format.Catalog;
import io.seglog.storage.format.CatalogFiles;
import io.seglog.storage.format.StoreDirectory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** A store with small files on a simulated machine, and a record of the batches given to it. */
final class StoreFixture {
  static final int FILE_BYTES = 64 << 10;
  static final int RESERVED_BYTES = 512 << 10;
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  final Simulator simulator;
  final SimulatedMachine machine;
  final SimulatedDisk disk;
  Settings settings =
      Settings.DEFAULTS
          .withValue(StorageSettings.CACHE_BYTES, "8KiB")
          .withValue(StorageSettings.FILE_BYTES, FILE_BYTES)
          .withValue(StorageSettings.RESERVED_BYTES, RESERVED_BYTES)
          .withValue(StorageSettings.READ_THREADS, 2);
  SegmentStore store;
  Environment environment;

  /** Lets a test observe the disk calls of the stores that open later. */
  UnaryOperator<Disk> diskWrapper = UnaryOperator.identity();

  private final Map<SegmentId, NavigableMap<Long, byte[]>> appendedBatches = new HashMap<>();

  StoreFixture(long seed) {
    simulator = new Simulator(seed);
    machine = simulator.addMachine("broker");
    disk = machine.getDisk();
  }

  /** Sees each file that a store has opened, and can make that call fail. */
  interface OpenObserver {
    void handleOpenedFile(String path, List<Disk.OpenOption> options) throws IOException;
  }

  static Disk observeOpenedFiles(Disk disk, OpenObserver observer) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result;
          try {
            result = method.invoke(disk, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
          if (result instanceof DiskFile file) {
            try {
              observer.handleOpenedFile(
                  (String) arguments[0], List.of((Disk.OpenOption[]) arguments[1]));
            } catch (IOException e) {
              file.close();
              throw e;
            }
          }
          return result;
        };
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }

  static SegmentId createSegmentId(int rangeIndex) {
    return new SegmentId(new RangeId(1, 2, rangeIndex), 7);
  }

  static BatchView wrapBatch(byte[] bytes) {
    var batch = new BatchView();
    batch.wrapBuffer(Unpooled.wrappedBuffer(bytes), 0);
    return batch;
  }

  byte[] createBatch(long baseOffset, int recordCount, int valueBytes, long timestamp) {
    var builder = new BatchBuilder(valueBytes);
    for (int i = 0; i < recordCount; i++) {
      byte[] value = new byte[valueBytes];
      simulator.getRandom().nextBytes(value);
      builder.appendRecord(timestamp, null, value, List.of());
    }
    ByteBuf buffer = builder.buildBatch(BatchView.NO_PRODUCER_ID, (short) -1, -1);
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    wrapBatch(bytes).assignOffset(baseOffset, 7);
    return bytes;
  }

  Result<SegmentStore> tryOpenStore() {
    return simulator.awaitResult(this::startOpening);
  }

  void startOpening(Consumer<Result<SegmentStore>> callback) {
    SimulatedProcess process = machine.startProcess();
    environment = process.createEnvironment("data");
    SegmentStores.openStore(
        process, environment, diskWrapper.apply(disk), settings, 0, 1, callback);
  }

  StoreFixture openStore() {
    store = tryOpenStore().getValue();
    return this;
  }

  void closeStore() {
    simulator.<Boolean>awaitResult(callback -> store.close(() -> callback.accept(true)));
    machine.cutPower();
  }

  void restartAfterPowerLoss() {
    machine.cutPower();
    openStore();
  }

  Result<Empty> awaitDurability() {
    return simulator.awaitResult(store::awaitDurability);
  }

  StoredSegment getSegment(int rangeIndex) {
    return store.findSegment(createSegmentId(rangeIndex));
  }

  /** Appends one record whose timestamp is its offset, and creates the segment if necessary. */
  long appendRecord(int rangeIndex, int valueBytes) {
    SegmentId segmentId = createSegmentId(rangeIndex);
    StoredSegment segment =
        getSegment(rangeIndex) != null ? getSegment(rangeIndex) : store.createSegment(segmentId, 0);
    long offset = segment.getEndOffset();
    byte[] batch = createBatch(offset, 1, valueBytes, offset);
    appendedBatches.computeIfAbsent(segmentId, _ -> new TreeMap<>()).put(offset, batch);
    return segment.appendBatch(wrapBatch(batch));
  }

  /** Appends one record to each of the first segments and awaits durability, in each round. */
  void appendRounds(int roundCount, int segmentCount, int valueBytes) {
    for (int round = 0; round < roundCount; round++) {
      IntStream.range(0, segmentCount).forEach(index -> appendRecord(index, valueBytes));
      assertThat(awaitDurability().isSuccess()).isTrue();
    }
  }

  Result<byte[]> readBatches(StoredSegment segment, long offset, long limitOffset, int maxBytes) {
    return simulator.awaitResult(callback ->
        segment.readBatches(
            offset,
            limitOffset,
            maxBytes,
            result -> callback.accept(result.map(ByteBufUtil::getBytes))));
  }

  /** Returns all batches of {@code segment}, or the first failure. */
  Result<byte[]> readSegment(StoredSegment segment) {
    var contents = new ByteArrayOutputStream();
    long offset = segment.getBaseOffset();
    while (offset < segment.getEndOffset()) {
      Result<byte[]> result = readBatches(segment, offset, segment.getEndOffset(), 100_000);
      if (result.isFailure()) {
        return result;
      }
      assertThat(result.getValue()).isNotEmpty();
      contents.writeBytes(result.getValue());
      BatchView batch = wrapBatch(result.getValue());
      while (batch.getStartIndex() < result.getValue().length) {
        offset = batch.getEndOffset();
        batch.wrapBuffer(batch.getBuffer(), batch.getStartIndex() + batch.getSizeBytes());
      }
    }
    return Result.ofValue(contents.toByteArray());
  }

  static byte[] concatenateBatches(Iterable<byte[]> batches) {
    var contents = new ByteArrayOutputStream();
    batches.forEach(contents::writeBytes);
    return contents.toByteArray();
  }

  /** Asserts that the segment holds exactly its first {@code recordCount} appended records. */
  void assertContents(int rangeIndex, long recordCount) {
    int sizeBytes = assertBatches(rangeIndex, recordCount);
    assertThat(getSegment(rangeIndex).getSizeBytes()).isEqualTo(sizeBytes);
    assertThat(getSegment(rangeIndex).isDamaged()).isFalse();
  }

  /** As {@link #assertContents}, but permits a damage mark. Returns the size of the batches. */
  int assertBatches(int rangeIndex, long recordCount) {
    StoredSegment segment = getSegment(rangeIndex);
    byte[] expected =
        concatenateBatches(
            appendedBatches.get(segment.getSegmentId()).headMap(recordCount).values());
    assertThat(segment.getEndOffset()).isEqualTo(recordCount);
    assertThat(readSegment(segment).getValue()).isEqualTo(expected);
    return expected.length;
  }

  List<String> listFiles(String extension) {
    return disk.listFiles().stream().filter(path -> path.endsWith(extension)).toList();
  }

  /**
   * Gives each pack file a name of format version 1, which takes it out of log order, and rewrites
   * the catalog in version 2, which has no locations.
   */
  void downgradeStore() throws IOException {
    var directory = new StoreDirectory(disk, "segments-0");
    Catalog catalog =
        new CatalogFiles(directory, directory.listFiles(), 0).readCatalog().orElseThrow().catalog();
    ByteBuf payload = Unpooled.buffer();
    catalog.header().writeTo(payload);
    for (Catalog.SegmentState state : catalog.segments()) {
      state.writeTo(payload);
      payload.writerIndex(payload.writerIndex() - state.encodedSpans().length);
    }
    new MirroredFile(disk, "segments-0/catalog", 2).writePayload(ByteBufUtil.getBytes(payload));
    for (String path : listFiles(".pack")) {
      disk.renameFile(path, path.replaceFirst("(-[0-9]{12}){2}", ""));
    }
    disk.syncDirectory("segments-0");
  }

  Map<String, byte[]> readFiles() throws IOException {
    Map<String, byte[]> files = new TreeMap<>();
    for (String path : disk.listFiles()) {
      try (DiskFile file = disk.openFile(path)) {
        byte[] contents = new byte[(int) file.getSizeBytes()];
        file.read(ByteBuffer.wrap(contents), 0);
        files.put(path, contents);
      }
    }
    return files;
  }

  static Map<String, byte[]> replacePages(
      Map<String, byte[]> backup, Map<String, byte[]> laterFiles) {
    Map<String, byte[]> files = new TreeMap<>(backup);
    files.replaceAll((path, contents) ->
        path.contains(".catalog") ? laterFiles.getOrDefault(path, contents) : contents);
    return files;
  }

  void restoreFiles(Map<String, byte[]> files) throws IOException {
    machine.cutPower();
    for (String path : disk.listFiles()) {
      disk.deleteFile(path);
    }
    for (Map.Entry<String, byte[]> file : files.entrySet()) {
      writeFile(file.getKey(), file.getValue());
    }
    disk.syncDirectory("segments-0");
    openStore();
  }

  void writeFile(String path, byte[] contents) throws IOException {
    try (DiskFile file = disk.openFile(path, Disk.OpenOption.CREATE)) {
      file.truncate(0);
      file.write(ByteBuffer.wrap(contents), 0);
      file.sync();
    }
  }

  long getMetric(String name) {
    return machine.getProcess().getMetrics().getValue("storage_" + name);
  }
}
