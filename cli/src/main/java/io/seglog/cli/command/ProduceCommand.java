package io.seglog.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seglog.cli.output.Terminal;
import io.seglog.client.SeglogClient;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.record.Compression;
import io.seglog.protocol.record.RecordHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code seglog produce}. */
@Command(
    description = {
      "Appends one record per line of standard input.",
      "Exits with 0 when every record is acknowledged, and stops reading at the first failure."
    },
    footer = {
      "  seglog produce clicks < clicks.jsonl",
      "  echo 'user7:login' | seglog produce clicks --key-separator : --header source=web"
    })
public final class ProduceCommand implements Callable<Integer> {
  // With the producer's default of 64 MiB, the collector spent half of the run copying records.
  private static final long MIN_BUFFER_BYTES = 16 << 20;
  private static final int BUFFERED_BATCH_COUNT = 4;

  private record FailedLine(long lineNumber, Failure failure) {}

  @Parameters(paramLabel = "TOPIC", description = "Name of the topic.")
  String topicName;

  @Option(
      names = "--key-separator",
      paramLabel = "TEXT",
      description =
          "Splits each line into key and value at the first TEXT. The key selects the range.")
  String keySeparator = "";

  @Option(
      names = "--null-value",
      paramLabel = "TEXT",
      description =
          "Sends a value that equals TEXT as null, which deletes its key in a compacted topic.")
  @Nullable String nullValueText;

  @Option(
      names = "--header",
      paramLabel = "KEY=VALUE",
      converter = KeyValue.Converter.class,
      description = "Header of every record. Repeatable.")
  List<KeyValue> headerValues = new ArrayList<>();

  @Option(
      names = "--range",
      paramLabel = "INDEX",
      converter = Converters.Index.class,
      description = "Appends every record to this range.")
  int rangeIndex = ProducerRecord.ANY_RANGE;

  @Option(
      names = "--compression",
      paramLabel = "CODEC",
      description = "One of none (default), gzip, snappy, lz4 and zstd.")
  Compression compression = Compression.NONE;

  @Option(
      names = "--raw",
      description = "Keeps a byte order mark, and the carriage return of each CRLF.")
  boolean raw;

  @Mixin ClientOptions options;

  private final Terminal terminal;
  private final LongAdder acknowledgedCount = new LongAdder();
  private volatile @Nullable FailedLine firstFailedLine;

  public ProduceCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public Integer call() throws IOException {
    ProducerConfig config =
        ProducerConfig.DEFAULT.withDeliveryTimeout(options.timeout).withCompression(compression);
    try (SeglogClient client = options.connectClient()) {
      TopicInfo topic = client.getAdmin().lookupTopic(topicName).join();
      TopicRanges.requireRange(topic, rangeIndex);
      int maxBatchBytes = topic.getConfig().getMaxBatchBytes();
      long bufferBytes = Math.max(MIN_BUFFER_BYTES, (long) BUFFERED_BATCH_COUNT * maxBatchBytes);
      try (Producer producer = client.createProducer(config.withBufferBytes(bufferBytes))) {
        sendLines(producer, maxBatchBytes);
        producer.flush();
      }
    }
    if (options.json) {
      terminal.printJson(Map.of("acknowledged_count", acknowledgedCount.sum()));
    }
    FailedLine failedLine = firstFailedLine;
    if (failedLine != null) {
      throw CommandException.fromFailure(
          "line %d failed (records acknowledged in all: %d): "
              .formatted(failedLine.lineNumber, acknowledgedCount.sum()),
          failedLine.failure);
    }
    return 0;
  }

  private void sendLines(Producer producer, int maxSizeBytes) throws IOException {
    var reader = new LineReader(terminal.input(), maxSizeBytes, raw);
    byte[] separator = keySeparator.getBytes(UTF_8);
    byte[] nullValue = nullValueText == null ? null : nullValueText.getBytes(UTF_8);
    List<RecordHeader> headers =
        headerValues.stream()
            .map(header -> new RecordHeader(header.key(), header.value().getBytes(UTF_8)))
            .toList();
    byte[] line;
    while (firstFailedLine == null && (line = reader.readLine()) != null) {
      var callback = new LineCallback(reader.getLineNumber());
      int keySizeBytes = findSeparator(line, separator);
      if (line.length > maxSizeBytes) {
        callback.onFailed(
            Failures.create(
                ErrorCode.BATCH_TOO_LARGE, "the line exceeds max.message.bytes=" + maxSizeBytes));
      } else if (keySizeBytes < 0) {
        callback.onFailed(
            Failures.create(
                ErrorCode.INVALID_REQUEST,
                "the line has no key separator " + Failures.quoteText(keySeparator)));
      } else {
        byte[] key = separator.length == 0 ? null : Arrays.copyOf(line, keySizeBytes);
        byte[] value =
            key == null
                ? line
                : Arrays.copyOfRange(line, keySizeBytes + separator.length, line.length);
        producer.send(
            ProducerRecord.of(topicName, key, Arrays.equals(value, nullValue) ? null : value)
                .withRangeIndex(rangeIndex)
                .withHeaders(headers),
            callback);
      }
    }
  }

  /** Returns the index of the first {@code separator} in {@code line}, or -1. */
  private static int findSeparator(byte[] line, byte[] separator) {
    for (int index = 0; index + separator.length <= line.length; index++) {
      if (Arrays.equals(line, index, index + separator.length, separator, 0, separator.length)) {
        return index;
      }
    }
    return -1;
  }

  private synchronized void recordFailure(FailedLine failedLine) {
    FailedLine previous = firstFailedLine;
    if (previous == null || failedLine.lineNumber < previous.lineNumber) {
      firstFailedLine = failedLine;
    }
  }

  private final class LineCallback implements SendCallback {
    private final long lineNumber;

    LineCallback(long lineNumber) {
      this.lineNumber = lineNumber;
    }

    @Override
    public void onAcknowledged(RangeId rangeId, long offset) {
      acknowledgedCount.increment();
    }

    @Override
    public void onFailed(Failure failure) {
      recordFailure(new FailedLine(lineNumber, failure));
    }
  }
}
