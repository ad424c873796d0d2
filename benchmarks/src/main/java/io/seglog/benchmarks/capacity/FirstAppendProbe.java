package io.seglog.benchmarks.capacity;

import io.seglog.client.SeglogClient;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.protocol.message.TopicSummary;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Measures the time from the readiness of all brokers until each range has acknowledged a record.
 * It warms up, prints one line, and waits for a byte of input that says that the brokers are down.
 */
public final class FirstAppendProbe {
  private static final int POLL_INTERVAL_MILLIS = 20;
  private static final int MAX_POLL_COUNT = 15_000;

  private FirstAppendProbe() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: FirstAppendProbe NATIVE_ADDRESS[,...] HTTP_ADDRESS[,...]");
      System.exit(2);
    }
    List<TopicSummary> topics;
    try (var client = SeglogClient.connect(arguments[0])) {
      topics = client.getAdmin().listTopics("").join().topics();
    }
    System.out.println("rangeCount=" + appendToAllRanges(arguments[0], topics).length);
    var _ = System.in.read();

    for (String address : arguments[1].split(",", -1)) {
      waitUntilReady(address);
    }
    double[] seconds = appendToAllRanges(arguments[0], topics);
    System.out.printf(
        "first append after readiness: median %.2f s, slowest of %d ranges %.2f s%n",
        seconds[seconds.length / 2], seconds.length, seconds[seconds.length - 1]);
  }

  /** Returns the seconds until each acknowledgement, in ascending order. */
  private static double[] appendToAllRanges(String bootstrap, List<TopicSummary> topics) {
    long startNanos = System.nanoTime();
    try (var client = SeglogClient.connect(bootstrap)) {
      Producer producer = client.createProducer();
      var delays = new ArrayList<CompletableFuture<Long>>();
      for (TopicSummary topic : topics) {
        for (int index = 0; index < topic.getRangeCount(); index++) {
          delays.add(
              producer
                  .send(ProducerRecord.of(topic.getName(), new byte[1]).withRangeIndex(index))
                  .thenApply(_ -> System.nanoTime() - startNanos));
        }
      }
      return delays.stream().mapToDouble(delay -> (double) delay.join() / 1e9).sorted().toArray();
    }
  }

  private static void waitUntilReady(String address) throws InterruptedException {
    for (int pollCount = 0; !isReady(address); pollCount++) {
      if (pollCount == MAX_POLL_COUNT) {
        throw new IllegalStateException("the broker at address=" + address + " is not ready");
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  private static boolean isReady(String address) {
    try {
      var connection =
          (HttpURLConnection) URI.create("http://" + address + "/readyz").toURL().openConnection();
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException _) {
      return false;
    }
  }
}
