package io.seglog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.storage.context.DiskWorker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random operations against a store and a model, with crashes at arbitrary disk operations,
 * also during recovery, with I/O errors, and finally with one flipped bit or bad sector. After each
 * restart, the store must equal the model at some write no earlier than the last one that was
 * reported durable. Set {@code -Dstorage.seeds=N} for a longer run.
 */
final class StoreModelTest {
  private static final int SEGMENT_COUNT = 8;

  private record Attributes(
      long baseOffset, long endOffset, long sealedEndOffset, long sizeBytes, long maxTimestamp) {
    static Attributes fromSegment(StoredSegment segment) {
      return new Attributes(
          segment.getBaseOffset(),
          segment.getEndOffset(),
          segment.getSealedEndOffset(),
          segment.getSizeBytes(),
          segment.getMaxTimestamp());
    }
  }

  private record ModelSegment(long baseOffset, long sealedEndOffset, List<byte[]> batches) {
    long getOffset(int batchIndex) {
      return batchIndex == 0
          ? baseOffset
          : StoreFixture.wrapBatch(batches.get(batchIndex - 1)).getEndOffset();
    }

    ModelSegment withBatch(byte[] batch) {
      List<byte[]> newBatches = new ArrayList<>(batches);
      newBatches.add(batch);
      return new ModelSegment(baseOffset, sealedEndOffset, newBatches);
    }

    Attributes getAttributes() {
      return new Attributes(
          baseOffset,
          getOffset(batches.size()),
          sealedEndOffset,
          batches.stream().mapToLong(batch -> batch.length).sum(),
          batches.stream()
              .mapToLong(batch -> StoreFixture.wrapBatch(batch).getMaxTimestamp())
              .max()
              .orElse(-1));
    }
  }

  private StoreFixture fixture;
  private RandomGenerator random;
  private Map<SegmentId, ModelSegment> model = new TreeMap<>();
  private final List<Map<SegmentId, ModelSegment>> history = new ArrayList<>();
  private int durableHistoryIndex;

  /** Whether two segments have large batches, and the files and the cache have room for them. */
  private boolean hasBulkSegments;

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("storage.seeds", 150));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void recoversPrefixThatIncludesAllDurableWrites(long seed) throws IOException {
    runModel(seed, () -> {});
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateSeeds")
  void recoversPackFilesThatAreOutOfLogOrder(long seed) throws IOException {
    runModel(
        seed,
        () -> {
          restartStore();
          fixture.machine.cutPower();
          fixture.downgradeStore();
        });
  }

  static LongStream generateBulkSeeds() {
    return LongStream.range(0, Long.getLong("storage.seeds", 150) / 5);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("generateBulkSeeds")
  void recoversBulkFilesAndServesSharedReads(long seed) throws IOException {
    hasBulkSegments = true;
    runModel(seed, () -> {});
  }

  private void runModel(long seed, DiskWorker.Task afterOperations) throws IOException {
    fixture = new StoreFixture(seed);
    random = fixture.simulator.getRandom();
    history.add(Map.of());
    for (int restart = 0; restart < 6; restart++) {
      restartStore();
      injectFault();
      for (int step = 0; step < 300 && fixture.machine.isProcessRunning(); step++) {
        performOperation();
      }
      afterOperations.run();
    }
    restartStore();
    checkDamagedFile();
  }

  private void injectFault() {
    switch (random.nextInt(4)) {
      case 0 -> fixture.disk.setErrorProbabilities(0.002, 0.005);
      case 1 ->
          fixture.disk.runAfterModifications(random.nextInt(300), () -> fixture.disk.setFull(true));
      default -> fixture.disk.runAfterModifications(random.nextInt(400), this::crashProcess);
    }
  }

  private void crashProcess() {
    if (!fixture.machine.isProcessRunning()) {
      return;
    }
    if (random.nextInt(3) == 0) {
      fixture.machine.killProcess();
    } else {
      fixture.machine.cutPower();
    }
  }

  private void restartStore() {
    crashProcess();
    fixture.disk.setErrorProbabilities(0, 0);
    fixture.disk.setFull(false);
    fixture.settings =
        fixture
            .settings
            .withValue(StorageSettings.CACHE_BYTES, 4096 << random.nextInt(7))
            .withValue(StorageSettings.FILE_BYTES, 16384 << random.nextInt(3));
    if (hasBulkSegments) {
      fixture.settings =
          fixture
              .settings
              .withValue(StorageSettings.CACHE_BYTES, (1 << 20) << random.nextInt(5))
              .withValue(StorageSettings.FILE_BYTES, (128 << 10) << random.nextInt(3))
              .withValue(StorageSettings.RESERVED_BYTES, "8MiB");
    }
    while (random.nextBoolean()) {
      var result = new AtomicReference<Result<SegmentStore>>();
      fixture.startOpening(result::set);
      fixture.disk.runAfterModifications(random.nextInt(30), this::crashProcess);
      fixture.simulator.runUntil(
          () -> result.get() != null || !fixture.machine.isProcessRunning(), StoreFixture.TIMEOUT);
      crashProcess();
    }
    fixture.openStore();
    model = new TreeMap<>(findRecoveredModel());
    history.clear();
    history.add(new TreeMap<>(model));
    durableHistoryIndex = 0;
    for (StoredSegment segment : fixture.store.listSegments()) {
      assertThat(fixture.readSegment(segment).getValue()).isEqualTo(getExpectedContents(segment));
      assertThat(segment.isDamaged()).isFalse();
    }
  }

  private Map<SegmentId, ModelSegment> findRecoveredModel() {
    Map<SegmentId, Attributes> actual = new TreeMap<>();
    fixture
        .store
        .listSegments()
        .forEach(segment -> actual.put(segment.getSegmentId(), Attributes.fromSegment(segment)));
    for (var candidate : history.subList(durableHistoryIndex, history.size())) {
      Map<SegmentId, Attributes> expected = new TreeMap<>();
      candidate.forEach((segmentId, segment) -> expected.put(segmentId, segment.getAttributes()));
      if (expected.equals(actual)) {
        return candidate;
      }
    }
    throw new AssertionError("no model state since the last durable write equals " + actual);
  }

  private void performOperation() {
    SegmentId segmentId =
        StoreFixture.createSegmentId(random.nextInt(1 + random.nextInt(SEGMENT_COUNT)));
    StoredSegment segment = fixture.store.findSegment(segmentId);
    ModelSegment expected = model.get(segmentId);
    int choice = random.nextInt(100);
    if (segment == null) {
      ModelSegment created = createModelSegment();
      fixture.store.createSegment(segmentId, created.baseOffset);
      recordWrite(segmentId, created);
    } else if (choice < 55) {
      recordWrite(segmentId, appendBatch(segment, expected));
    } else if (choice < 57) {
      fixture.store.deleteSegment(segment);
      recordWrite(segmentId, null);
    } else if (choice < 59) {
      long sealedEndOffset = segment.getEndOffset() + 100_000;
      segment.markSealed(sealedEndOffset);
      recordWrite(
          segmentId, new ModelSegment(expected.baseOffset, sealedEndOffset, expected.batches));
    } else if (choice < 61) {
      replaceSegment(segmentId);
    } else if (choice < 75) {
      startRead(segment, expected);
    } else {
      advanceTime();
    }
  }

  private void advanceTime() {
    int maxMicros =
        random.nextInt(10) > 0 ? 2000 : random.nextInt(10) > 0 ? 1_000_000 : 100_000_000;
    fixture.simulator.runFor(Duration.ofNanos(1000L * random.nextInt(maxMicros)));
  }

  private ModelSegment createModelSegment() {
    return new ModelSegment(random.nextLong(1L << 40), StoredSegment.NOT_SEALED, List.of());
  }

  private ModelSegment appendBatch(StoredSegment segment, ModelSegment expected) {
    int valueBytes =
        hasBulkSegments && segment.getSegmentId().rangeId().index() < 2
            ? random.nextInt(10_000, 40_000)
            : random.nextInt(random.nextInt(100) == 0 ? 40_000 : 400);
    byte[] batch =
        fixture.createBatch(
            segment.getEndOffset(), 1 + random.nextInt(3), valueBytes, random.nextInt(1000));
    segment.appendBatch(StoreFixture.wrapBatch(batch));
    return expected.withBatch(batch);
  }

  private void replaceSegment(SegmentId segmentId) {
    ModelSegment expected = createModelSegment();
    StoredSegment replacement = fixture.store.createReplacement(segmentId, expected.baseOffset);
    for (int i = random.nextInt(20); i > 0; i--) {
      expected = appendBatch(replacement, expected);
      advanceTime();
      if (!fixture.machine.isProcessRunning()) {
        return;
      }
    }
    if (random.nextBoolean()) {
      fixture.store.publishReplacement(replacement);
      recordWrite(segmentId, expected);
    } else if (random.nextBoolean()) {
      fixture.store.deleteSegment(replacement);
    }
  }

  private void recordWrite(SegmentId segmentId, ModelSegment segment) {
    model.compute(segmentId, (_, _) -> segment);
    int historyIndex = history.size();
    history.add(new TreeMap<>(model));
    fixture.store.awaitDurability(result -> {
      if (result.isSuccess()) {
        durableHistoryIndex = historyIndex;
      }
    });
  }

  /** Starts a read that overlaps later operations. */
  private void startRead(StoredSegment segment, ModelSegment expected) {
    if (expected.batches.isEmpty()) {
      return;
    }
    int firstIndex = random.nextInt(expected.batches.size());
    int limitIndex = 1 + random.nextInt(firstIndex, expected.batches.size());
    int maxBytes = random.nextInt(hasBulkSegments ? 500_000 : 20_000);
    byte[] available =
        StoreFixture.concatenateBatches(expected.batches.subList(firstIndex, limitIndex));
    int firstBytes = expected.batches.get(firstIndex).length;
    long offset =
        random.nextLong(expected.getOffset(firstIndex), expected.getOffset(firstIndex + 1));
    Consumer<Result<ByteBuf>> callback =
        result -> {
          if (result.isSuccess()) {
            byte[] actual = ByteBufUtil.getBytes(result.getValue());
            assertThat(actual.length).isBetween(firstBytes, Math.max(firstBytes, maxBytes));
            assertThat(actual).isEqualTo(Arrays.copyOf(available, actual.length));
          } else if (result.hasErrorCode(ErrorCode.REPLICA_UNAVAILABLE)) {
            assertThat(segment.isDeleted()).isTrue();
          } else {
            assertThat(result.getFailure().getCode()).isEqualTo(ErrorCode.STORAGE_FAILED);
            assertThat(fixture.store.getHealth()).isEqualTo(SegmentStore.Health.FAILED);
          }
        };
    long limitOffset = expected.getOffset(limitIndex);
    if (hasBulkSegments) {
      segment.readSharedBatches(offset, limitOffset, maxBytes, Long.MAX_VALUE, callback);
    } else {
      segment.readBatches(offset, limitOffset, maxBytes, callback);
    }
  }

  private void checkDamagedFile() {
    for (int step = 0; step < 200; step++) {
      performOperation();
    }
    fixture.closeStore();
    List<String> paths = fixture.disk.listFiles();
    String path = paths.get(random.nextInt(paths.size()));
    if (random.nextBoolean()) {
      fixture.disk.flipRandomBit(path);
    } else {
      fixture.disk.createRandomBadSector(path);
    }
    fixture.openStore();

    assertThat(fixture.store.listSegments())
        .map(StoredSegment::getSegmentId)
        .containsExactlyInAnyOrderElementsOf(model.keySet());
    for (StoredSegment segment : fixture.store.listSegments()) {
      Result<byte[]> contents = fixture.readSegment(segment);
      if (!segment.isDamaged()) {
        assertThat(contents.getValue()).isEqualTo(getExpectedContents(segment));
      } else if (contents.isSuccess()) {
        assertThat(contents.getValue())
            .isEqualTo(Arrays.copyOf(getExpectedContents(segment), contents.getValue().length));
      }
    }
  }

  private byte[] getExpectedContents(StoredSegment segment) {
    return StoreFixture.concatenateBatches(model.get(segment.getSegmentId()).batches);
  }
}
