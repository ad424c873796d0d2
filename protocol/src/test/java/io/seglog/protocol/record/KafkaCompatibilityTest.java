package io.seglog.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.protocol.BatchView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the batch layout, the codecs and the partitioner with those of kafka-clients. */
class KafkaCompatibilityTest {
  private static final long PRODUCER_ID = 77;
  private static final short PRODUCER_EPOCH = 3;
  private static final int BASE_SEQUENCE = 1000;

  private final Random random = new Random(1);

  @Test
  void buildsTheSameBytesAsKafka() {
    for (int recordCount : List.of(1, 2, 63, 64, 65, 500)) {
      List<SimpleRecord> records = generateRecords(recordCount);

      assertThat(buildBatch(Compression.NONE, records))
          .isEqualTo(buildKafkaBatch(Compression.NONE, records));
    }
  }

  @ParameterizedTest
  @EnumSource
  void kafkaReadsBuiltBatch(Compression compression) {
    List<SimpleRecord> records = generateRecords(500);

    var batch =
        MemoryRecords.readableRecords(buildBatch(compression, records).nioBuffer())
            .batches()
            .iterator()
            .next();

    batch.ensureValid();
    assertThat(batch.compressionType().name()).isEqualTo(compression.name());
    assertThat(batch).map(SimpleRecord::new).containsExactlyElementsOf(records);
  }

  @ParameterizedTest
  @EnumSource
  void validatesAndReadsKafkaBatch(Compression compression) {
    List<SimpleRecord> records = generateRecords(500);
    ByteBuf batch = buildKafkaBatch(compression, records);

    assertThat(new BatchValidator().validateBatch(batch, 0, batch.readableBytes())).isNull();
    assertThat(readRecords(batch)).isEqualTo(records);
  }

  @Test
  void selectsTheSameRangeAsKafka() {
    for (int i = 0; i < 2000; i++) {
      byte[] key = new byte[i % 40];
      random.nextBytes(key);
      int rangeCount = 1 + random.nextInt(1000);

      assertThat(KeyPartitioner.selectRangeIndex(KeyPartitioner.hashKey(key), rangeCount))
          .isEqualTo(Utils.toPositive(Utils.murmur2(key)) % rangeCount);
    }
  }

  private List<SimpleRecord> generateRecords(int recordCount) {
    return Stream.generate(() ->
            createKafkaRecord(
                random.nextLong(1L << 42),
                generateField(20),
                generateField(random.nextInt(50) == 0 ? 100_000 : 300),
                Stream.generate(() -> new RecordHeader("größe", generateField(9)))
                    .limit(random.nextInt(3))
                    .toList()))
        .limit(recordCount)
        .toList();
  }

  private byte[] generateField(int maxBytes) {
    if (random.nextInt(5) == 0) {
      return null;
    }
    byte[] field = new byte[random.nextInt(maxBytes)];
    Arrays.fill(field, (byte) random.nextInt());
    return field;
  }

  private static SimpleRecord createKafkaRecord(
      long timestamp, byte[] key, byte[] value, List<RecordHeader> headers) {
    return new SimpleRecord(
        timestamp,
        key,
        value,
        headers.stream()
            .map(header ->
                new org.apache.kafka.common.header.internals.RecordHeader(
                    header.key(), header.value()))
            .toArray(Header[]::new));
  }

  private static ByteBuf buildBatch(Compression compression, List<SimpleRecord> records) {
    var builder = new BatchBuilder(0);
    for (SimpleRecord record : records) {
      builder.appendRecord(
          record.timestamp(),
          Utils.toNullableArray(record.key()),
          Utils.toNullableArray(record.value()),
          Arrays.stream(record.headers())
              .map(header -> new RecordHeader(header.key(), header.value()))
              .toList());
    }
    builder.compressRecords(compression);
    return builder.buildBatch(PRODUCER_ID, PRODUCER_EPOCH, BASE_SEQUENCE);
  }

  private static ByteBuf buildKafkaBatch(Compression compression, List<SimpleRecord> records) {
    var codec =
        org.apache.kafka.common.compress.Compression.of(compression.name().toLowerCase(Locale.ROOT))
            .build();
    return Unpooled.wrappedBuffer(
        MemoryRecords.withIdempotentRecords(
                codec,
                PRODUCER_ID,
                PRODUCER_EPOCH,
                BASE_SEQUENCE,
                records.toArray(SimpleRecord[]::new))
            .buffer());
  }

  private static List<SimpleRecord> readRecords(ByteBuf buffer) {
    var batch = new BatchView();
    batch.wrapBuffer(buffer, 0);
    List<SimpleRecord> records = new ArrayList<>();
    try (var cursor = new RecordCursor()) {
      cursor.openBatch(batch);
      while (cursor.nextRecord()) {
        assertThat(cursor.getOffset()).isEqualTo(records.size());
        records.add(
            createKafkaRecord(
                cursor.getTimestamp(), cursor.copyKey(), cursor.copyValue(), cursor.copyHeaders()));
      }
    }
    return records;
  }
}
