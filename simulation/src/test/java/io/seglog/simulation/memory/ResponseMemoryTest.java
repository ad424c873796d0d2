package io.seglog.simulation.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.management.ThreadMXBean;
import io.seglog.groups.GroupService;
import io.seglog.groups.query.OffsetReader;
import io.seglog.groups.query.ShardAccess;
import io.seglog.protocol.Frames;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.Result;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.GroupDescription;
import io.seglog.protocol.message.GroupFetchRequest;
import io.seglog.protocol.message.GroupOffsetsResponse;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.SaslMessage;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.EventLoop;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.Broker;
import io.seglog.server.BrokerSettings;
import io.seglog.server.DataLoop;
import io.seglog.simulation.SimulatedKafkaClient;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests whose responses are far larger than they are. */
class ResponseMemoryTest {
  private static final String WIDE_TOPIC = "wide";
  private static final int RANGE_COUNT = 2000;
  private static final int METADATA_VERSION = 12;

  private final ClusterFixture fixture =
      new ClusterFixture(
          3, settings -> settings.withValue(BrokerSettings.REQUEST_MEMORY_BYTES, "3MiB"));
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @BeforeEach
  void createWideTopic() {
    fixture.<TopicInfo>requireSuccess(
        done -> fixture.admin.createTopic(WIDE_TOPIC, RANGE_COUNT, Map.of(), done));
  }

  @Test
  void buildsOneMetadataResponsePerTask() {
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    List<SimulatedKafkaClient> clients =
        Stream.generate(() -> openConnection(broker)).limit(200).toList();
    var request =
        new MetadataRequestData()
            .setTopics(
                List.of(
                    new MetadataRequestTopic().setName(WIDE_TOPIC),
                    new MetadataRequestTopic().setName(ClusterFixture.TOPIC)));
    clients.forEach(client -> client.sendRequest(request, METADATA_VERSION));

    var lastBytes = new AtomicLong(threads.getCurrentThreadAllocatedBytes());
    var maxTaskBytes = new AtomicLong();
    Runnable sampleAllocation =
        () -> {
          long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
          maxTaskBytes.accumulateAndGet(
              allocatedBytes - lastBytes.getAndSet(allocatedBytes), Math::max);
        };
    // One simulator event runs a random number of chained tasks, so samples must separate those.
    Broker instance = broker.findInstance().orElseThrow();
    Stream.concat(
            Stream.of(instance.getEventLoop()),
            instance.dataLoops().stream().map(DataLoop::getEventLoop))
        .distinct()
        .forEach(loop -> repeatTask(loop, sampleAllocation));
    // One event of the clients' loop can also decode many responses.
    clients.forEach(client -> client.setDecodingListener(sampleAllocation));
    fixture.simulator.runUntil(
        () -> {
          sampleAllocation.run();
          return clients.stream().allMatch(SimulatedKafkaClient::hasResponse);
        },
        Duration.ofSeconds(30));

    assertThat(maxTaskBytes).hasValueLessThan(32 << 20);
    for (SimulatedKafkaClient client : clients) {
      var response = (MetadataResponseData) client.awaitResponse().orElseThrow();
      assertThat(response.topics().find(WIDE_TOPIC).partitions()).hasSize(RANGE_COUNT);
    }
    assertThat(ClusterFixture.getMetric(broker, "request_memory_bytes")).isZero();
  }

  private static void repeatTask(EventLoop loop, Runnable task) {
    task.run();
    loop.execute(() -> repeatTask(loop, task));
  }

  @Test
  void answersRepeatedGroupOnce() {
    var request = new OffsetFetchRequestData();
    for (int index = 0; index < 100; index++) {
      request
          .groups()
          .add(
              new OffsetFetchRequestGroup()
                  .setGroupId("group")
                  .setMemberId("member-" + index)
                  .setTopics(null));
    }

    var response =
        (OffsetFetchResponseData)
            openConnection(fixture.cluster.getBrokers().getFirst()).callApi(request, 9);

    assertThat(response.groups()).hasSize(1);
  }

  @Test
  void refusesGroupsBeyondBudgetRetriably() {
    var request = new OffsetFetchRequestData();
    SimulatedKafkaClient client = openConnection(fixture.cluster.getBrokers().getFirst());
    for (int index = 0; index < 16; index++) {
      String group = "group-" + index;
      commitOffsets(group);
      request.groups().add(new OffsetFetchRequestGroup().setGroupId(group).setTopics(null));
    }

    var response = (OffsetFetchResponseData) client.callApi(request, 9);

    assertThat(response.groups())
        .extracting(group -> tuple(Errors.forCode(group.errorCode()), group.topics().size()))
        .containsOnly(tuple(Errors.NONE, 1), tuple(Errors.COORDINATOR_LOAD_IN_PROGRESS, 0));
  }

  @Test
  void servesSmallRequestsWhileBudgetIsFull() {
    var fetch = new FetchRequestData().setMinBytes(1).setMaxWaitMs(20_000);
    fetch
        .topics()
        .add(
            new FetchTopic()
                .setTopic(ClusterFixture.TOPIC)
                .setPartitions(Collections.nCopies(150, new FetchPartition().setFetchOffset(1))));
    fixture.appendRecords(1);

    SimulatedBroker leader = fixture.listActiveReplicas().getFirst();
    for (int index = 0; index < 200; index++) {
      openConnection(leader).sendRequest(fetch, 12);
    }
    fixture.runSeconds(1);

    assertThat(ClusterFixture.getMetric(leader, "request_memory_bytes")).isZero();
    leader.findInstance().orElseThrow().context().requestMemory().openReservation().resize(3 << 20);
    assertThat(
            openConnection(leader)
                .fetchPartition(ClusterFixture.TOPIC, "", 0)
                .records()
                .sizeInBytes())
        .isPositive();
    SimulatedKafkaClient pipeliningClient = openConnection(leader);
    var metadata =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestTopic().setName(ClusterFixture.TOPIC)));
    IntStream.range(0, 60).forEach(_ -> pipeliningClient.sendRequest(metadata, METADATA_VERSION));
    assertThat(Stream.generate(pipeliningClient::awaitResponse).limit(60))
        .allMatch(Optional::isPresent);
    fixture.appendRecords(1);
  }

  @Test
  void failsOnlyTheCallWhoseResponseExceedsFrameLimit() {
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    Broker instance = broker.findInstance().orElseThrow();
    var method = new RpcMethod<>(MessageType.AUTHENTICATE, Empty.parser(), SaslMessage.parser());
    instance
        .controlLoop()
        .rpc()
        .registerMethod(
            method,
            call ->
                call.sendResponse(
                    SaslMessage.newBuilder().setText("x".repeat(Frames.MAX_SIZE_BYTES)).build()));
    RpcChannel channel =
        new RpcNode(fixture.client.getEnvironment(), Hello.getDefaultInstance())
            .openChannel(Endpoint.ofControlLoop(instance.context().info()));

    Result<SaslMessage> result =
        fixture.simulator.awaitResult(done ->
            channel.call(method, Empty.getDefaultInstance(), TimeUnit.SECONDS.toNanos(10), done));

    assertThat(result.getFailure().getMessage()).contains("request fewer items");
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void boundsOffsetsThatWaitForOtherTopics() {
    commitOffsets("group");
    var request =
        GroupFetchRequest.newBuilder()
            .setGroup("group")
            .addTopics(WIDE_TOPIC)
            .addTopics("slow")
            .build();
    var control =
        fixture.cluster.getBrokers().getFirst().findInstance().orElseThrow().controlLoop();
    var slowReads = new ArrayList<Consumer<Result<Empty>>>();
    var reader =
        new OffsetReader(
            new ShardAccess(
                control.environment(),
                control.router(),
                control.topicAdmin(),
                new MemoryBudget(1 << 20)),
            (name, done) -> {
              if (name.equals("slow")) {
                slowReads.add(done);
              } else {
                done.accept(Result.DONE);
              }
            });
    var responses = new ArrayList<Result<GroupOffsetsResponse>>();
    EventLoop loop = control.environment().eventLoop();
    IntStream.range(0, 50)
        .forEach(_ -> loop.execute(() -> reader.fetchOffsets(request, responses::add)));
    fixture.runSeconds(1);

    loop.execute(() -> slowReads.forEach(done -> done.accept(Result.DONE)));
    fixture.runSeconds(1);

    assertThat(responses)
        .hasSize(50)
        .map(response -> response.getValue().getTopics(0))
        .allMatch(topic ->
            topic.getOffsetsCount() == RANGE_COUNT
                || topic.getFailure().getCode() == ErrorCode.OVERLOADED)
        .filteredOn(topic -> !topic.hasFailure())
        .hasSizeBetween(1, 10);
    assertThat(reader.shards().requestMemory().getReservedBytes()).isZero();
  }

  @Test
  void boundsConcurrentDescriptionsOfLargeGroup() {
    commitOffsets("group");
    SimulatedBroker broker = fixture.cluster.getBrokers().getFirst();
    GroupService groups = broker.findInstance().orElseThrow().controlLoop().groups();
    var results = new ArrayList<Result<GroupDescription>>();

    IntStream.range(0, 30)
        .forEach(
            _ -> groups.getEventLoop().execute(() -> groups.describeGroup("group", results::add)));
    fixture.waitUntil(() -> results.size() == 30);

    assertThat(results)
        .allMatch(result -> result.isSuccess() || result.hasErrorCode(ErrorCode.OVERLOADED))
        .filteredOn(Result::isSuccess)
        .hasSizeBetween(1, 15);
    assertThat(ClusterFixture.getMetric(broker, "request_memory_bytes")).isZero();
  }

  private void commitOffsets(String group) {
    var topic = new OffsetCommitRequestTopic().setName(WIDE_TOPIC);
    for (int index = 0; index < RANGE_COUNT; index++) {
      topic.partitions().add(new OffsetCommitRequestPartition().setPartitionIndex(index));
    }
    var request = new OffsetCommitRequestData().setGroupId(group).setTopics(List.of(topic));
    fixture.waitUntil(() ->
        fixture.cluster.getBrokers().stream()
            .map(broker -> (OffsetCommitResponseData) openConnection(broker).callApi(request, 8))
            .anyMatch(response ->
                response.topics().getFirst().partitions().getFirst().errorCode()
                    == Errors.NONE.code()));
  }

  private SimulatedKafkaClient openConnection(SimulatedBroker broker) {
    return new SimulatedKafkaClient(
        fixture.cluster, fixture.client.getEnvironment(), broker, SimulatedKafkaClient.JAVA);
  }
}
