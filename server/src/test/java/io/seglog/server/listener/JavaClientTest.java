package io.seglog.server.listener;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.seglog.client.SeglogClient;
import io.seglog.client.admin.Admin;
import io.seglog.client.admin.TopicListing;
import io.seglog.client.common.SeglogException;
import io.seglog.client.common.TopicRange;
import io.seglog.client.consumer.AssignmentException;
import io.seglog.client.consumer.Consumer;
import io.seglog.client.consumer.ConsumerConfig;
import io.seglog.client.consumer.ConsumerRecord;
import io.seglog.client.consumer.StartPosition;
import io.seglog.client.producer.Producer;
import io.seglog.client.producer.ProducerConfig;
import io.seglog.client.producer.ProducerRecord;
import io.seglog.client.producer.RecordPosition;
import io.seglog.client.producer.SendCallback;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.protocol.message.TopicSummary;
import io.seglog.protocol.record.Compression;
import io.seglog.protocol.record.RecordHeader;
import io.seglog.server.warmup.EmbeddedCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Uses the public client API against real brokers. */
@Timeout(120)
class JavaClientTest {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(60);
  private static final Map<String, String> SMALL_SEGMENTS = Map.of("segment.bytes", "65536");

  private static EmbeddedCluster cluster;

  private final SeglogClient client = cluster.createClient();
  private final Admin admin = client.getAdmin();
  private final Producer producer =
      client.createProducer(ProducerConfig.DEFAULT.withBatchBytes(16 << 10));
  private final Consumer consumer = client.createConsumer();
  private String topic;
  private TopicRange range;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new EmbeddedCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void nameTopic(TestInfo test) {
    topic = test.getDisplayName().replaceAll("\\W", "");
    range = new TopicRange(topic, 0);
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void failsPendingRecordsAfterExceptionOnEventLoop() {
    createTopic(1, Map.of());
    Producer lingeringProducer =
        client.createProducer(ProducerConfig.DEFAULT.withLinger(Duration.ofMinutes(2)));
    var record = ProducerRecord.of(topic, new byte[1]);
    lingeringProducer.send(
        record,
        new SendCallback() {
          @Override
          public void onAcknowledged(RangeId rangeId, long offset) {
            throw new AssertionError("injected error");
          }

          @Override
          public void onFailed(Failure failure) {}
        });
    var resultInSameBatch = lingeringProducer.send(record);

    assertThatThrownBy(lingeringProducer::flush).hasMessageContaining("injected error");

    assertThatThrownBy(resultInSameBatch::join).hasMessageContaining("OUTCOME_UNKNOWN");
    assertThatThrownBy(() -> lingeringProducer.send(record).join())
        .isInstanceOf(IllegalStateException.class);
  }

  @ParameterizedTest
  @EnumSource
  void deliversEveryFieldOfARecord(Compression compression) {
    createTopic(1, Map.of());
    var record =
        ProducerRecord.of(topic, new byte[] {1, 2}, new byte[5000])
            .withTimestamp(1234)
            .withHeaders(
                List.of(new RecordHeader("trace", new byte[] {3}), new RecordHeader("", null)));
    consumer.assign(range, StartPosition.EARLIEST);

    assertThat(
            client
                .createProducer(ProducerConfig.DEFAULT.withCompression(compression))
                .send(record)
                .join())
        .isEqualTo(new RecordPosition(0, 0));
    assertThat(pollRecords(consumer, 1).getFirst())
        .usingRecursiveComparison()
        .isEqualTo(
            new ConsumerRecord(range, 0, 1234, record.key(), record.value(), record.headers()));
  }

  @Test
  void catchesUpThroughSealedSegmentsAndThenFollowsTheTail() {
    createTopic(1, SMALL_SEGMENTS);
    appendRecords(producer, 0, 1000);
    consumer.assign(range, StartPosition.EARLIEST);
    assertDelivered(consumer, 0, 1000);

    appendRecords(producer, 1000, 1500);
    assertDelivered(consumer, 1000, 1500);
    assertThat(admin.describeTopic(topic).join().ranges().getFirst().segments())
        .hasSizeGreaterThan(10);
  }

  @Test
  void seeksByOffsetAndByTime() {
    createTopic(1, SMALL_SEGMENTS);
    appendRecords(producer, 0, 500);

    consumer.assign(range, StartPosition.EARLIEST);
    consumer.poll(POLL_TIMEOUT);
    consumer.assign(range, StartPosition.ofOffset(123));
    assertDelivered(consumer, 123, 500);
    consumer.assign(range, StartPosition.ofTimestamp(computeTimestamp(77)));
    assertDelivered(consumer, 77, 500);
    assertThat(admin.findOffset(range, ClientMethods.LATEST_TIMESTAMP).join().getOffset())
        .isEqualTo(500);
  }

  @Test
  void reportsOffsetsOutsideTheRange() {
    createTopic(1, SMALL_SEGMENTS);
    appendRecords(producer, 0, 1000);
    assertThat(admin.trimRange(range, 900).join()).isEqualTo(900);

    for (long offset : List.of(5L, 1001L)) {
      consumer.assign(range, StartPosition.ofOffset(offset));
      assertPollFails(ErrorCode.OFFSET_OUT_OF_RANGE);
    }
    consumer.assign(range, StartPosition.EARLIEST);
    assertDelivered(consumer, 900, 1000);
  }

  @Test
  void followsDeletionAndRecreationOfATopic() {
    createTopic(7, Map.of());
    appendRecords(producer, 0, 10);
    consumer.assign(range, StartPosition.EARLIEST);
    assertDelivered(consumer, 0, 10);

    admin.deleteTopic(topic).join();
    createTopic(1, Map.of());
    var results =
        IntStream.range(0, 100)
            .mapToObj(i -> producer.send(ProducerRecord.of(topic, new byte[] {(byte) i}, null)))
            .toList();

    assertThat(results)
        .map(CompletableFuture::join)
        .isEqualTo(IntStream.range(0, 100).mapToObj(i -> new RecordPosition(0, i)).toList());
    assertPollFails(ErrorCode.UNKNOWN_TOPIC);
    consumer.assign(range, StartPosition.EARLIEST);
    assertThat(pollRecords(consumer, 100)).allMatch(record -> record.key()[0] == record.offset());

    admin.deleteTopic(topic).join();
    assertFailsDefinitely(producer.send(ProducerRecord.of(topic, null)), ErrorCode.UNKNOWN_TOPIC);
  }

  @Test
  void usesAddedRanges() {
    createTopic(1, Map.of());
    ProducerRecord record = ProducerRecord.of(topic, null).withRangeIndex(1);
    assertFailsDefinitely(producer.send(record), ErrorCode.UNKNOWN_RANGE);

    admin.alterTopic(topic, 2, Map.of(), Set.of()).join();
    assertThat(producer.send(record).join()).isEqualTo(new RecordPosition(1, 0));
  }

  @Test
  void oversizedRecordFailsAlone() {
    createTopic(1, Map.of("max.message.bytes", "2000"));
    var results =
        Stream.of(10, 3000, 10)
            .map(size -> producer.send(ProducerRecord.of(topic, new byte[size])))
            .toList();

    assertFailsDefinitely(results.get(1), ErrorCode.BATCH_TOO_LARGE);
    assertThat(results.get(2).join().offset()).isEqualTo(1);
  }

  @Test
  void pipelinesCreationsAndListsThem() {
    List<String> names = IntStream.range(10_000, 15_000).mapToObj(index -> topic + index).toList();
    names.stream()
        .map(name -> admin.createTopic(name, 1, Map.of()))
        .toList()
        .forEach(CompletableFuture::join);

    TopicListing listing = admin.listTopics(topic).join();
    assertThat(listing.topics()).map(TopicSummary::getName).isEqualTo(names);
    assertThat(listing.unavailableShardIds()).isEmpty();
    assertFailsDefinitely(admin.createTopic(names.getFirst(), 1, Map.of()), ErrorCode.TOPIC_EXISTS);
    assertFailsDefinitely(
        admin.createTopic(topic, 1, Map.of("colour", "red")), ErrorCode.INVALID_CONFIG);
  }

  @Test
  void pushesNoFurtherThanASlowConsumerAllows() {
    createTopic(1, Map.of());
    long initialBytes = cluster.sumMetric("native_pushed_bytes");
    Consumer slowConsumer = client.createConsumer(new ConsumerConfig(64 << 10));
    slowConsumer.assign(range, StartPosition.EARLIEST);
    appendRecords(
        client.createProducer(ProducerConfig.DEFAULT.withBufferBytes(1 << 20)), 0, 10_000);

    assertThat(cluster.sumMetric("native_pushed_bytes") - initialBytes).isLessThan(1 << 20);
    assertDelivered(slowConsumer, 0, 10_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "SUBSCRIPTION_COMMAND", "PUSH"})
  void malformedFrameClosesOnlyItsOwnConnection(MessageType type) throws IOException {
    int leaderId = createTopic(1, Map.of()).getRoutes(0).getLeaderId();
    appendRecords(producer, 0, 10);

    try (var socket =
        new Socket(InetAddress.getLoopbackAddress(), cluster.getAddress(leaderId).port())) {
      writeFrame(socket, MessageType.HELLO, Hello.newBuilder().setService(1).build());
      writeFrame(socket, type, Empty.getDefaultInstance());
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    appendRecords(producer, 10, 20);
  }

  @Test
  void continuesAfterItsLeaderAndBootstrapBrokerStops(@TempDir Path directory) throws IOException {
    try (var ownCluster = new EmbeddedCluster(directory);
        SeglogClient ownClient = ownCluster.createClient()) {
      List<Route> routes =
          ownClient.getAdmin().createTopic(topic, 64, Map.of()).join().getRoutesList();
      range = new TopicRange(topic, routes.stream().map(Route::getLeaderId).toList().indexOf(0));
      Producer ownProducer = ownClient.createProducer();
      Consumer ownConsumer = ownClient.createConsumer();
      ownConsumer.assign(range, StartPosition.EARLIEST);
      appendRecords(ownProducer, 0, 100);

      ownCluster.stopBroker(0);
      appendRecords(ownProducer, 100, 200);
      assertDelivered(ownConsumer, 0, 200);
    }
  }

  @Test
  void closeDeliversPendingRecordsAndRefusesNewOperations() {
    createTopic(1, Map.of());
    var result = producer.send(ProducerRecord.of(topic, null));
    client.close();

    assertThat(result).isCompletedWithValue(new RecordPosition(0, 0));
    assertThat(admin.lookupTopic(topic)).isCompletedExceptionally();
    assertThatThrownBy(() -> producer.send(ProducerRecord.of(topic, null)).join())
        .hasMessageContaining("closed");
  }

  @Test
  void runsTheQuickstartExample() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Path.of(System.getProperty("seglog.home"), "examples", "Quickstart.java")
                    .toString(),
                cluster.getAddress(0).toString())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader().readAllLines())
        .containsSequence("offset 0: /home", "offset 1: /search", "offset 2: /checkout");
    assertThat(process.waitFor()).isZero();
  }

  private TopicInfo createTopic(int rangeCount, Map<String, String> config) {
    return admin.createTopic(topic, rangeCount, config).join();
  }

  /** Appends 1,000-byte records whose timestamps encode their expected offsets. */
  private void appendRecords(Producer source, long startOffset, long endOffset) {
    ProducerRecord record = ProducerRecord.of(topic, new byte[1000]).withRangeIndex(range.index());
    List<Long> offsets = LongStream.range(startOffset, endOffset).boxed().toList();
    var results =
        offsets.stream()
            .map(offset -> source.send(record.withTimestamp(computeTimestamp(offset))))
            .toList();
    assertThat(results).map(result -> result.join().offset()).isEqualTo(offsets);
  }

  /** The timestamps are in the future, so that retention by time deletes nothing. */
  private static long computeTimestamp(long offset) {
    return (1L << 42) + offset;
  }

  private static List<ConsumerRecord> pollRecords(Consumer source, long recordCount) {
    List<ConsumerRecord> records = new ArrayList<>();
    while (records.size() < recordCount) {
      records.addAll(source.poll(POLL_TIMEOUT));
    }
    return records;
  }

  private static void assertDelivered(Consumer source, long startOffset, long endOffset) {
    assertThat(pollRecords(source, endOffset - startOffset))
        .allMatch(record -> record.timestamp() == computeTimestamp(record.offset()))
        .map(ConsumerRecord::offset)
        .isEqualTo(LongStream.range(startOffset, endOffset).boxed().toList());
  }

  private void assertPollFails(ErrorCode expectedCode) {
    assertThatThrownBy(() -> consumer.poll(POLL_TIMEOUT))
        .isInstanceOfSatisfying(
            AssignmentException.class,
            exception -> {
              assertThat(exception.getCode()).isEqualTo(expectedCode);
              assertThat(exception.getRange()).isEqualTo(range);
            });
  }

  private static void assertFailsDefinitely(CompletableFuture<?> future, ErrorCode expectedCode) {
    assertThatThrownBy(future::join)
        .cause()
        .isInstanceOfSatisfying(
            SeglogException.class,
            exception -> {
              assertThat(exception.getCode()).as(exception.getMessage()).isEqualTo(expectedCode);
              assertThat(exception.isRetryable() || exception.isOutcomeUnknown()).isFalse();
            });
  }

  private static void writeFrame(Socket socket, MessageType type, MessageLite payload)
      throws IOException {
    ByteBuf frame = Unpooled.buffer().writeInt(0);
    Frames.writeHeader(frame, Frames.KIND_ONE_WAY, type.getCode(), Frames.NO_CALL_ID);
    Frames.writeMessage(frame, payload);
    socket
        .getOutputStream()
        .write(ByteBufUtil.getBytes(frame.setInt(0, frame.writerIndex() - Integer.BYTES)));
  }
}
