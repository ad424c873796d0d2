package io.seglog.simulation.fuzz;

import static io.seglog.simulation.fuzz.FuzzInputs.FUZZED_TOPIC;
import static io.seglog.simulation.fuzz.FuzzInputs.ROUND_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.seglog.metadata.operation.Operations;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.OperatorMethods;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.TransactionMethods;
import io.seglog.protocol.message.ApplyOutcomesRequest;
import io.seglog.protocol.message.BeginTransactionRequest;
import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.CommitOffsetsRequest;
import io.seglog.protocol.message.CompareSegmentsRequest;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.FetchAccessRequest;
import io.seglog.protocol.message.ForwardedGroupRequest;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.InspectRangeRequest;
import io.seglog.protocol.message.ListEvidenceRequest;
import io.seglog.protocol.message.ListProducersRequest;
import io.seglog.protocol.message.ListReplicas;
import io.seglog.protocol.message.ListTransactionsRequest;
import io.seglog.protocol.message.LoadGroupRequest;
import io.seglog.protocol.message.MeasureBrokersRequest;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.RangeWatchRequest;
import io.seglog.protocol.message.ReadLeasedIdRequest;
import io.seglog.protocol.message.RecoverShardRequest;
import io.seglog.protocol.message.RegisterParticipantsRequest;
import io.seglog.protocol.message.ReportSlowLinkRequest;
import io.seglog.protocol.message.ResumeLinkRequest;
import io.seglog.protocol.message.RetriedSend;
import io.seglog.protocol.message.ScanProducersRequest;
import io.seglog.protocol.message.SegmentCursor;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.ShardInventoryRequest;
import io.seglog.protocol.message.ShardRequest;
import io.seglog.protocol.message.SurveyShardRequest;
import io.seglog.protocol.message.TransactionalIdNotice;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.fixture.ClusterFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Sends well-formed native requests with random fields, to the control loop and a data loop. */
class RequestFuzzTest extends FuzzTestBase {
  /** A valid one of these affects every topic. */
  private static final Set<MessageType> EXCLUDED_TYPES =
      EnumSet.of(MessageType.MANAGE_BROKER, MessageType.CHANGE_CLUSTER_SETTINGS);

  /** The other peer requests change replicas or Raft groups, which trust their sender. */
  private static final Map<MessageType, Message> PEER_REQUESTS =
      Map.ofEntries(
          Map.entry(MessageType.REPORT_SLOW_LINK, ReportSlowLinkRequest.getDefaultInstance()),
          Map.entry(MessageType.MEASURE_BROKERS, MeasureBrokersRequest.getDefaultInstance()),
          Map.entry(MessageType.FETCH_ACCESS, FetchAccessRequest.getDefaultInstance()),
          Map.entry(MessageType.LIST_COMMIT_OFFSETS, CommitOffsetsRequest.getDefaultInstance()),
          Map.entry(MessageType.INSPECT_RANGE, InspectRangeRequest.getDefaultInstance()),
          Map.entry(MessageType.SURVEY_SHARD, SurveyShardRequest.getDefaultInstance()),
          Map.entry(MessageType.RUN_SHARD_RECOVERY, RecoverShardRequest.getDefaultInstance()),
          Map.entry(MessageType.LIST_SHARD_INVENTORY, ShardInventoryRequest.getDefaultInstance()),
          Map.entry(MessageType.SCAN_PRODUCERS, ScanProducersRequest.getDefaultInstance()),
          Map.entry(
              MessageType.REGISTER_PARTICIPANTS, RegisterParticipantsRequest.getDefaultInstance()),
          Map.entry(MessageType.APPLY_OUTCOMES, ApplyOutcomesRequest.getDefaultInstance()),
          Map.entry(MessageType.BEGIN_TRANSACTION, BeginTransactionRequest.getDefaultInstance()),
          Map.entry(MessageType.LIST_PRODUCERS, ListProducersRequest.getDefaultInstance()),
          Map.entry(
              MessageType.ANNOUNCE_TRANSACTIONAL_ID, TransactionalIdNotice.getDefaultInstance()),
          Map.entry(
              MessageType.LIST_LOCAL_TRANSACTIONS, ListTransactionsRequest.getDefaultInstance()),
          Map.entry(MessageType.READ_LEASED_ID, ReadLeasedIdRequest.getDefaultInstance()),
          Map.entry(
              MessageType.LIST_TRANSACTION_EVIDENCE, ListEvidenceRequest.getDefaultInstance()),
          Map.entry(MessageType.PING_TRANSACTION_LISTER, Empty.getDefaultInstance()),
          Map.entry(MessageType.RESUME_LINK, ResumeLinkRequest.getDefaultInstance()),
          Map.entry(MessageType.COMPARE_SEGMENTS, CompareSegmentsRequest.getDefaultInstance()),
          Map.entry(MessageType.ANNOUNCE_RETRIED_SEND, RetriedSend.getDefaultInstance()),
          Map.entry(MessageType.WATCH_RANGE, RangeWatchRequest.getDefaultInstance()),
          Map.entry(MessageType.FORWARD_GROUP_REQUEST, ForwardedGroupRequest.getDefaultInstance()),
          Map.entry(MessageType.LOAD_GROUP, LoadGroupRequest.getDefaultInstance()));

  @Test
  void survivesRandomClientRequests()
      throws IllegalAccessException, InvalidProtocolBufferException {
    var prototypes = new EnumMap<MessageType, Message>(MessageType.class);
    for (Class<?> holder :
        List.of(
            ClientMethods.class,
            GroupMethods.class,
            OperatorMethods.class,
            TransactionMethods.class)) {
      for (var field : holder.getFields()) {
        if (field.get(null) instanceof RpcMethod<?, ?> method && !method.type().isBrokerOnly()) {
          prototypes.put(method.type(), (Message) method.requestParser().parseFrom(new byte[0]));
        }
      }
    }
    prototypes.keySet().removeAll(EXCLUDED_TYPES);

    sendRequests(new RpcNode(environment, Hello.getDefaultInstance()), prototypes);
  }

  @Test
  void survivesRandomPeerRequests() throws InvalidProtocolBufferException {
    sendRequests(createPeerNode(), new EnumMap<>(PEER_REQUESTS));
  }

  /** The accepted writes become commands in the shard's log, and records of its snapshot. */
  @Test
  void survivesRandomShardOperations() {
    FuzzInputs operations = createInputsWithTopic();
    RpcNode rpc = createPeerNode();
    Set<Operation.KindCase> acceptedKinds = EnumSet.noneOf(Operation.KindCase.class);
    for (int round = 0; round < ROUND_COUNT; round++) {
      var operation =
          (Operation)
              drawRequest(operations, Operation.getDefaultInstance(), round > ROUND_COUNT * 0.8);
      // A random operation may have split the shard, and moved the topic.
      for (ShardInfo shard : fixture.cluster.getShardMap().listShards()) {
        for (SimulatedBroker broker : fixture.cluster.getBrokers()) {
          rpc.call(
              Endpoint.ofControlLoop(getContext(broker).info()),
              Operations.SHARD_REQUEST,
              ShardRequest.newBuilder()
                  .setShardId(shard.getShardId())
                  .addOperations(operation)
                  .build(),
              Duration.ofSeconds(1).toNanos(),
              result -> {
                if (result.isSuccess()
                    && result.getValue().getOutcomesList().stream()
                        .anyMatch(answer -> !answer.hasFailure())) {
                  acceptedKinds.add(operation.getKindCase());
                }
              });
        }
      }
      assertThatCode(this::runRound).as(operation::toString).doesNotThrowAnyException();
    }
    assertThat(acceptedKinds).contains(Operation.KindCase.REGISTER, Operation.KindCase.GET_RANGE);
  }

  @Test
  void survivesListingFromNegativeRangeIndex() {
    var start = SegmentCursor.newBuilder().setTopicName(ClusterFixture.TOPIC).setRangeIndex(-1);
    var operation =
        Operation.newBuilder().setListReplicas(ListReplicas.newBuilder().setStart(start));
    SimulatedBroker leader =
        fixture.cluster.findBroker(fixture.getShard(0).getLeaderId()).orElseThrow();

    createPeerNode()
        .call(
            Endpoint.ofControlLoop(getContext(leader).info()),
            Operations.SHARD_REQUEST,
            ShardRequest.newBuilder().addOperations(operation).build(),
            Duration.ofSeconds(1).toNanos(),
            _ -> {});

    runRound();
    assertThat(fixture.sumCounter("shard_replica_failures")).isZero();
  }

  /** Most requests should find their topic. */
  private static Message drawRequest(FuzzInputs requests, Message prototype, boolean allowsDelete) {
    Message request = requests.drawMessage(prototype);
    return !allowsDelete && request instanceof Operation operation && operation.hasDeleteTopic()
        ? drawRequest(requests, prototype, allowsDelete)
        : request;
  }

  private FuzzInputs createInputsWithTopic() {
    TopicId topicId = TopicId.fromKey(fixture.createTopic(FUZZED_TOPIC).getTopicId());
    return new FuzzInputs(sampler, List.of(topicId.toKey(), topicId.getRangeId(0).toKey()));
  }

  private void sendRequests(RpcNode rpc, Map<MessageType, Message> prototypes)
      throws InvalidProtocolBufferException {
    FuzzInputs requests = createInputsWithTopic();
    var types = new ArrayList<>(prototypes.keySet());
    Set<MessageType> servedTypes = EnumSet.noneOf(MessageType.class);
    int roundCount = ROUND_COUNT / 4;
    for (int round = 0; round < roundCount; round++) {
      MessageType type =
          sampler.drawBoolean(0.3) && types.contains(MessageType.METADATA)
              ? MessageType.METADATA
              : sampler.drawElement(types);
      Message request = drawRequest(requests, prototypes.get(type), round > roundCount * 0.8);
      BrokerInfo broker = getContext(sampler.drawElement(fixture.cluster.getBrokers())).info();
      // Empty keeps the fields of any message as unknown ones.
      var method = new RpcMethod<>(type, Empty.parser(), Empty.parser());
      for (Endpoint endpoint :
          List.of(Endpoint.ofControlLoop(broker), Endpoint.ofDataLoop(broker, 0))) {
        rpc.callOnNewChannel(
            endpoint,
            method,
            Empty.parseFrom(request.toByteString()),
            Duration.ofSeconds(1).toNanos(),
            result -> {
              if (result.isSuccess() || !result.getFailure().getMessage().contains("not served")) {
                servedTypes.add(type);
              }
            });
      }
      assertThatCode(this::runRound).as(() -> type + " " + request).doesNotThrowAnyException();
    }
    assertThat(servedTypes).containsAll(types);
  }
}
