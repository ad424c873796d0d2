package io.seglog.systemtests.fault;

import static java.util.Objects.requireNonNullElse;

import io.seglog.client.common.TopicRange;
import io.seglog.history.TransactionHistory;
import io.seglog.protocol.Isolation;
import io.seglog.systemtests.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Scanner;
import java.util.function.BiConsumer;
import org.apache.kafka.common.KafkaException;

/** librdkafka in a Python process, which uses version 1 of the transaction protocol. */
final class LibrdkafkaProcess implements TransactionalWriter {
  private static final Path SCRIPT =
      Programs.HOME.resolve("system-tests/src/test/clients/librdkafka_transaction_driver.py");

  private final TransactionHistory history;
  private final Process process;

  LibrdkafkaProcess(TransactionHistory history, KafkaEndpoint endpoint, String transactionalId) {
    this.history = history;
    String timeoutMillis = Long.toString(TRANSACTION_TIMEOUT.toMillis());
    try {
      process =
          new ProcessBuilder(
                  "/usr/bin/python3",
                  SCRIPT.toString(),
                  endpoint.bootstrap(),
                  requireNonNullElse(endpoint.securityDirectory(), ""),
                  transactionalId,
                  timeoutMillis)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void initializeProducer() {
    runCommand("initialize");
  }

  @Override
  public void beginTransaction() {
    runCommand("begin");
  }

  @Override
  public void sendRecord(TopicRange range, long key, long recordId) {
    runCommand("send %s %d %d %d".formatted(range.topic(), range.index(), key, recordId));
  }

  @Override
  public void flushRecords() {
    runCommand("flush", history::recordOffset);
  }

  @Override
  public void sendOffset(String topic, long offset) {
    runCommand("offset " + topic + " " + offset);
  }

  @Override
  public void endTransaction(boolean commits) {
    runCommand(commits ? "commit" : "abort");
  }

  /**
   * Reads {@code range} from offset 0 until the library reports its end. Returns the offset after
   * the last record.
   */
  long readRange(TopicRange range, Isolation isolation) {
    TransactionHistory.Reader reader =
        history.openReader("librdkafka " + isolation, range.toString(), isolation, 0);
    runCommand(
        "read %s %d %s"
            .formatted(range.topic(), range.index(), isolation.name().toLowerCase(Locale.ROOT)),
        (recordId, offset) -> reader.recordRead(offset, recordId));
    reader.recordEnd();
    return reader.getNextOffset();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private void runCommand(String command) {
    runCommand(command, (_, _) -> {});
  }

  /** Passes each record id and offset of the result to {@code recordListener}. */
  private void runCommand(String command, BiConsumer<Long, Long> recordListener) {
    String result;
    try {
      process.outputWriter().append(command).append('\n').flush();
      result = process.inputReader().readLine();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (result == null) {
      throw new IllegalStateException(SCRIPT + " has exited at command=" + command);
    }
    var words = new Scanner(result);
    if (!words.next().equals("ok")) {
      throw new KafkaException(command + ": " + result);
    }
    while (words.hasNext()) {
      recordListener.accept(words.nextLong(), words.nextLong());
    }
  }
}
