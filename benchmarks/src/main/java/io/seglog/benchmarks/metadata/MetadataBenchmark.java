package io.seglog.benchmarks.metadata;

import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.DeleteTopic;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.runtime.Address;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.system.SystemHost;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Function;

/** Creates, looks up and deletes topics in a closed loop, and verifies every answer. */
public final class MetadataBenchmark {
  private static final int CALLS_IN_FLIGHT_PER_BROKER = 2048;
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PHASE_TIMEOUT_SECONDS = 120;

  private record Client(RpcNode rpc, Endpoint endpoint) {}

  private MetadataBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 4) {
      System.err.println(
          "usage: MetadataBenchmark HOST:PORT[,...] TOPIC_COUNT RANGE_COUNT ROUND_COUNT");
      System.exit(2);
    }
    try (var host = new SystemHost(MetadataBenchmark::exitWithError)) {
      var clients = new ArrayList<Client>();
      for (Address address : Address.parseList(arguments[0])) {
        var rpc = new RpcNode(host.createEnvironment("client"), Hello.getDefaultInstance());
        clients.add(new Client(rpc, Endpoint.ofControlLoop(address)));
      }
      for (int round = 0; round < Integer.parseInt(arguments[3]); round++) {
        runRound(
            clients,
            generateTopics(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2])));
      }
    }
  }

  private static List<CreateTopic> generateTopics(int topicCount, int rangeCount) {
    var random = new SplittableRandom();
    var topic =
        CreateTopic.newBuilder()
            .setRangeCount(rangeCount)
            .setIssuedAtMillis(System.currentTimeMillis());
    return random
        .longs(topicCount)
        .mapToObj(suffix -> "benchmark-" + Long.toHexString(suffix))
        .map(name -> topic.setName(name).setTopicId(TopicId.generate(name, random).toKey()).build())
        .toList();
  }

  private static void runRound(List<Client> clients, List<CreateTopic> topics)
      throws InterruptedException {
    Function<CreateTopic, Operation> create =
        topic -> Operation.newBuilder().setCreateTopic(topic).build();
    Function<CreateTopic, Operation> lookup = topic -> Operations.createLookup(topic.getName());
    Function<CreateTopic, Operation> delete =
        topic ->
            Operation.newBuilder()
                .setDeleteTopic(DeleteTopic.newBuilder().setTopicId(topic.getTopicId()))
                .build();
    new Phase("creates", topics, create, MetadataBenchmark::describesTopic).runCalls(clients);
    new Phase("lookups", topics, lookup, MetadataBenchmark::describesTopic).runCalls(clients);
    new Phase("deletes", topics, delete, (_, result) -> result.isSuccess()).runCalls(clients);
    new Phase("misses", topics, lookup, (_, result) -> result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC))
        .runCalls(clients);
    System.out.println();
  }

  private static boolean describesTopic(CreateTopic topic, Result<OperationResult> result) {
    return result.isSuccess()
        && result.getValue().getTopic().getTopicId().equals(topic.getTopicId())
        && result.getValue().getTopic().getRoutesCount() == topic.getRangeCount();
  }

  private static void exitWithError(Throwable cause) {
    System.err.println(cause);
    Runtime.getRuntime().halt(1);
  }

  /** Sends one operation per topic, through whichever client has a free call. */
  private static final class Phase {
    private final String name;
    private final List<CreateTopic> topics;
    private final Function<CreateTopic, Operation> requestFactory;
    private final BiPredicate<CreateTopic, Result<OperationResult>> verifier;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final AtomicInteger retryCount = new AtomicInteger();
    private final CountDownLatch remainingCalls;

    Phase(
        String name,
        List<CreateTopic> topics,
        Function<CreateTopic, Operation> requestFactory,
        BiPredicate<CreateTopic, Result<OperationResult>> verifier) {
      this.name = name;
      this.topics = topics;
      this.requestFactory = requestFactory;
      this.verifier = verifier;
      remainingCalls = new CountDownLatch(topics.size());
    }

    void runCalls(List<Client> clients) throws InterruptedException {
      long startNanos = System.nanoTime();
      for (int count = 0; count < CALLS_IN_FLIGHT_PER_BROKER; count++) {
        clients.forEach(client ->
            client.rpc().getEnvironment().eventLoop().execute(() -> sendNextCall(client)));
      }
      if (!remainingCalls.await(PHASE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IllegalStateException(
            "%d %s did not complete in %d s"
                .formatted(remainingCalls.getCount(), name, PHASE_TIMEOUT_SECONDS));
      }
      double rate = topics.size() * 1e9 / (double) (System.nanoTime() - startNanos);
      System.out.printf("%.0f %s/s (%d retries)  ", rate, name, retryCount.get());
    }

    private void sendNextCall(Client client) {
      int index = nextIndex.getAndIncrement();
      if (index < topics.size()) {
        sendCall(client, topics.get(index));
      }
    }

    private void sendCall(Client client, CreateTopic topic) {
      Operation operation = requestFactory.apply(topic);
      client
          .rpc()
          .call(
              client.endpoint(),
              ClientMethods.METADATA,
              operation,
              CALL_TIMEOUT_NANOS,
              result -> handleResult(client, topic, result));
    }

    private void handleResult(Client client, CreateTopic topic, Result<OperationResult> result) {
      if (result.isFailure() && Failures.isRetryable(result.getFailure())) {
        retryCount.incrementAndGet();
        sendCall(client, topic);
      } else if (verifier.test(topic, result)) {
        remainingCalls.countDown();
        sendNextCall(client);
      } else {
        throw new AssertionError(
            "%s: topic=%s has result=%s".formatted(name, topic.getName(), result));
      }
    }
  }
}
