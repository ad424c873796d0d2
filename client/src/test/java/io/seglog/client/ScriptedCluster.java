package io.seglog.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.client.common.ClientConfig;
import io.seglog.client.common.ClientContext;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Isolation;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.frame.AppendFrames;
import io.seglog.protocol.frame.SubscriptionFrames;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.ListSegments;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.PingResponse;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentPage;
import io.seglog.protocol.message.TopicConfig;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.SimulatedMachine;
import io.seglog.runtime.simulated.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Three simulated brokers that share one in-memory range of {@link #TOPIC}, with broker 0 as its
 * leader. Tests script the answers that real brokers give only rarely. The shard of every other
 * topic is unavailable.
 */
final class ScriptedCluster {
  static final String TOPIC = "events";

  private static final int BROKER_COUNT = 3;
  private static final int RETAINED_BATCH_COUNT = 5;
  private static final int SEGMENT_BATCH_COUNT = 20;

  /** An append that a broker has received and not processed. */
  final class Append {
    final int brokerId;
    final RpcChannel channel;
    private final int tag;
    private final BatchView batch;

    Append(int brokerId, RpcChannel channel, int tag, BatchView batch) {
      this.brokerId = brokerId;
      this.channel = channel;
      this.tag = tag;
      this.batch =
          wrapBatch(
              Unpooled.copiedBuffer(
                  batch.getBuffer().slice(batch.getStartIndex(), batch.getSizeBytes())));
    }

    /** Applies the rules of an idempotent append. */
    Result<Long> storeBatch() {
      if (batch.getSizeBytes() > maxBatchBytes) {
        return Result.ofFailure(ErrorCode.BATCH_TOO_LARGE, "too large");
      }
      BatchView last = batches.isEmpty() ? null : batches.getLast();
      int epochOrder = last == null ? 1 : batch.getProducerEpoch() - last.getProducerEpoch();
      if (epochOrder < 0) {
        return Result.ofFailure(ErrorCode.STALE_EPOCH, "old epoch");
      }
      for (BatchView stored :
          batches.subList(Math.max(0, batches.size() - RETAINED_BATCH_COUNT), batches.size())) {
        if (stored.getProducerEpoch() == batch.getProducerEpoch()
            && stored.getBaseSequence() == batch.getBaseSequence()) {
          return Result.ofValue(stored.getBaseOffset());
        }
      }
      int expectedSequence = epochOrder > 0 ? 0 : last.getBaseSequence() + last.getRecordCount();
      return batch.getBaseSequence() == expectedSequence
          ? Result.ofValue(addBatch(batch.getBuffer()))
          : Result.ofFailure(ErrorCode.OUT_OF_ORDER_SEQUENCE, "gap");
    }

    void sendReply(Result<Long> result) {
      ByteBuf frame = channel.allocateMessage(MessageType.APPEND_REPLY, 0);
      if (result.isSuccess()) {
        AppendFrames.writeCommitted(frame, tag, result.getValue(), null);
      } else {
        AppendFrames.writeFailed(frame, tag, result.getFailure());
      }
      channel.sendMessage(frame);
    }

    void commitBatch() {
      sendReply(storeBatch());
    }
  }

  final Simulator simulator;
  final ClientContext client;
  final List<SimulatedMachine> machines = new ArrayList<>();
  final List<RpcNode> rpcNodes = new ArrayList<>();
  final List<Operation> operations = new ArrayList<>();
  final List<Integer> readBrokerIds = new ArrayList<>();
  final List<Integer> subscribedRangeIndexes = new ArrayList<>();
  Consumer<Append> appendScript = Append::commitBatch;

  /** May modify the batches that a broker is about to return for a read. */
  BiConsumer<Integer, ByteBuf> readScript = (_, _) -> {};

  /** Returns the delay of a read's response from its broker id and size in bytes. */
  BiFunction<Integer, Integer, Duration> readDelayScript = (_, _) -> Duration.ZERO;

  boolean shardAvailable = true;
  int lookupCount;
  int routeCount = 1;
  int maxBatchBytes = 1 << 20;

  private final List<BatchView> batches = new ArrayList<>();
  private final List<BrokerInfo> brokers = new ArrayList<>();

  ScriptedCluster(long seed) throws IOException {
    simulator = new Simulator(seed);
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      startBroker(brokerId);
    }
    client =
        new ClientContext(
            simulator.createEnvironment("client"),
            ClientConfig.of("broker0:1").withDatacenter("dc1"));
  }

  long addBatch(ByteBuf buffer) {
    BatchView batch = wrapBatch(buffer);
    batch.assignOffset(getEndOffset(), 1);
    batches.add(batch);
    return batch.getBaseOffset();
  }

  /** Returns the timestamp of each stored record, which tests use as its id. */
  List<Long> readTimestamps() {
    List<Long> timestamps = new ArrayList<>();
    try (var cursor = new RecordCursor()) {
      for (BatchView batch : batches) {
        cursor.openBatch(batch);
        while (cursor.nextRecord()) {
          timestamps.add(cursor.getTimestamp());
        }
      }
    }
    return timestamps;
  }

  private static BatchView wrapBatch(ByteBuf buffer) {
    var batch = new BatchView();
    batch.wrapBuffer(buffer, 0);
    return batch;
  }

  private long getEndOffset() {
    return batches.isEmpty() ? 0 : batches.getLast().getEndOffset();
  }

  private void startBroker(int brokerId) throws IOException {
    var address = new Address("broker" + brokerId, 1);
    brokers.add(
        BrokerInfo.newBuilder()
            .setBrokerId(brokerId)
            .setHost(address.host())
            .setPort(address.port())
            .setDatacenter("dc" + brokerId)
            .setDataLoopCount(1)
            .build());
    machines.add(simulator.addMachine(address.host()));
    Environment environment = machines.getLast().startProcess().createEnvironment("loop");
    var rpc = new RpcNode(environment, Hello.getDefaultInstance());
    rpcNodes.add(rpc);
    rpc.registerMethod(
        ClientMethods.METADATA, call -> call.sendResult(executeOperation(call.getRequest())));
    rpc.registerMethod(
        ClientMethods.READ_CLUSTER_TIME,
        call ->
            call.sendResponse(
                PingResponse.newBuilder()
                    .setEpochMillis(rpc.getEnvironment().clock().getEpochMillis())
                    .build()));
    rpc.registerMethod(ClientMethods.READ_SEGMENT, call -> readSegment(brokerId, call));
    rpc.registerMessage(
        MessageType.APPEND,
        (channel, payload) ->
            AppendFrames.readAppends(
                payload,
                new BatchView(),
                (tag, _, batch) -> appendScript.accept(new Append(brokerId, channel, tag, batch))));
    rpc.registerMessage(
        MessageType.SUBSCRIPTION_COMMAND,
        (channel, payload) ->
            SubscriptionFrames.readCommands(
                payload, new CatchUpRedirector(channel, getEndOffset(), subscribedRangeIndexes)));
    environment
        .network()
        .listen(
            address,
            new RpcAcceptor(environment.eventLoop(), "test", List.of(rpc, rpc))::acceptConnection);
  }

  private Result<OperationResult> executeOperation(Operation operation) {
    operations.add(operation);
    var result = OperationResult.newBuilder().addAllBrokers(brokers);
    if (operation.hasListSegments()) {
      return Result.ofValue(
          result.setSegmentPage(listSegments(operation.getListSegments())).build());
    }
    if (!shardAvailable || !operation.getLookupTopic().getName().equals(TOPIC)) {
      return Result.ofFailure(ErrorCode.SHARD_UNAVAILABLE, "the shard has no leader");
    }
    lookupCount++;
    result
        .getTopicBuilder()
        .setTopicId(new TopicId(1, 2).toKey())
        .setConfig(TopicConfig.newBuilder().setMaxBatchBytes(maxBatchBytes))
        .addAllRoutes(
            Collections.nCopies(
                routeCount,
                Route.newBuilder().setEpoch(1).addFollowerIds(1).addFollowerIds(2).build()));
    return Result.ofValue(result.build());
  }

  private SegmentPage listSegments(ListSegments request) {
    var page = SegmentPage.newBuilder();
    for (int index = 0;
        index < batches.size() && page.getSegmentsCount() < request.getLimit();
        index += SEGMENT_BATCH_COUNT) {
      List<BatchView> segment = getSegment(index);
      if (segment.getLast().getEndOffset() > request.getFromOffset()) {
        var info =
            page.addSegmentsBuilder()
                .setEpoch(index)
                .setBaseOffset(segment.getFirst().getBaseOffset())
                .setEndOffset(segment.getLast().getEndOffset())
                .setSizeBytes(segment.stream().mapToLong(BatchView::getSizeBytes).sum());
        brokers.forEach(broker -> info.addReplicasBuilder().setBrokerId(broker.getBrokerId()));
      }
    }
    return page.build();
  }

  /** A segment's epoch is the index of its first batch. */
  private List<BatchView> getSegment(int epoch) {
    return batches.subList(epoch, Math.min(batches.size(), epoch + SEGMENT_BATCH_COUNT));
  }

  private void readSegment(int brokerId, RpcCall<ReadSegmentRequest, Empty> call) {
    ReadSegmentRequest request = call.getRequest();
    ByteBuf response = Unpooled.buffer();
    for (BatchView batch : getSegment(request.getSegment().getEpoch())) {
      if (batch.getEndOffset() > request.getOffset()
          && response.writerIndex() < request.getMaxBytes()) {
        batch.copyBytesTo(response);
      }
    }
    readBrokerIds.add(brokerId);
    readScript.accept(brokerId, response);
    Duration delay = readDelayScript.apply(brokerId, response.readableBytes());
    Runnable reply = () -> call.sendResponse(Empty.getDefaultInstance(), response);
    if (delay.isZero()) {
      reply.run();
    } else {
      call.getChannel().getEventLoop().schedule(delay.toNanos(), reply);
    }
  }

  /** Treats every stored record as sealed, and pushes nothing. */
  private record CatchUpRedirector(RpcChannel channel, long endOffset, List<Integer> rangeIndexes)
      implements SubscriptionFrames.CommandHandler {
    @Override
    public void onSubscribe(int subscriptionId, RangeId rangeId, long offset, Isolation isolation) {
      rangeIndexes.add(rangeId.index());
      if (offset < endOffset) {
        ByteBuf frame = channel.allocateMessage(MessageType.PUSH, 0);
        SubscriptionFrames.writeCatchUpRequired(frame, subscriptionId);
        channel.sendMessage(frame);
      }
    }

    @Override
    public void onUnsubscribe(int subscriptionId) {}

    @Override
    public void onCredit(int creditBytes) {}
  }
}
