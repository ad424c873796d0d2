package io.seglog.metadata.admin;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.metadata.operation.OperationClass;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Serves {@link ClientMethods#METADATA}, and adds the addresses of the brokers in each result. */
public final class MetadataHandler {
  /** Short, so that a client soon tries another broker if this one is cut off from the shard. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private MetadataHandler() {}

  /** {@code restrictAdmin} applies the permissions of a channel's peer. */
  public static void register(
      RpcNode rpc,
      TopicAdmin admin,
      BiFunction<TopicAdmin, RpcChannel, TopicAdmin> restrictAdmin,
      Membership membership) {
    var sequencer = new RunSequencer(membership, rpc.getEnvironment().clock());
    rpc.registerMethod(
        RunSequencer.METHOD, call -> call.sendResponse(sequencer.handleRequest(call.getRequest())));
    rpc.registerMethod(
        ClientMethods.READ_CLUSTER_TIME,
        call -> new ClusterTimeRequest(rpc, call).pingPeers(membership));
    LeaderClockReader clocks = admin.createClockReader();
    var pacer = new ResponsePacer(rpc.getEnvironment());
    rpc.registerMethod(
        ClientMethods.METADATA,
        call -> {
          TopicAdmin confirmingAdmin =
              admin.wrapMetadata((metadata, _) -> new ConfirmingService(metadata, clocks, call));
          handleCall(
              call, restrictAdmin.apply(confirmingAdmin, call.getChannel()), membership, pacer);
        });
  }

  private static void handleCall(
      RpcCall<Operation, OperationResult> call,
      TopicAdmin admin,
      Membership membership,
      ResponsePacer pacer) {
    Consumer<Operation> executor =
        operation ->
            admin.executeOperation(
                operation.hasOrigin() ? operation.toBuilder().clearOrigin().build() : operation,
                TIMEOUT_NANOS,
                result -> {
                  if (result.isSuccess()
                      && !OperationClass.classifyOperation(operation).isWrite()) {
                    OperationResult value = result.getValue();
                    pacer.sendResponse(
                        call,
                        value.getSerializedSize(),
                        () -> addBrokers(operation, value, membership));
                  } else {
                    call.sendResult(result.map(value -> addBrokers(operation, value, membership)));
                  }
                });
    if (call.getRequest().hasCreateTopic()) {
      boolean derivesId = call.getChannel().getGuard() != null;
      CreateTopic request = call.getRequest().getCreateTopic();
      call.getChannel()
          .getState(
              LeaderSuggester.class,
              channel -> admin.createLeaderSuggester(channel.getPeerHello().getDatacenter()))
          .suggestLeaders(
              derivesId ? deriveTopicId(request) : request,
              creation -> executor.accept(Operation.newBuilder().setCreateTopic(creation).build()));
    } else {
      executor.accept(call.getRequest());
    }
  }

  /** Access is granted by name and exercised by id, so a principal must not choose an id. */
  private static CreateTopic deriveTopicId(CreateTopic request) {
    TopicId topicId =
        TopicId.fromKey(request.getTopicId())
            .derive(request.getName(), request.getIssuedAtMillis())
            .balanceLoops(request.getRangeCount());
    return request.toBuilder().setTopicId(topicId.toKey()).build();
  }

  private static OperationResult addBrokers(
      Operation operation, OperationResult result, Membership membership) {
    // The client may have the address or data_loop_count of a replaced broker, and the result of a
    // lookup with the current known_version has no route that would name that broker.
    var brokerIds = new LinkedHashSet<>(operation.getLookupTopic().getUnreachableBrokerIdsList());
    List<Route> routes =
        result.hasSegmentPage()
            ? List.of(result.getSegmentPage().getRoute())
            : result.getTopic().getRoutesList();
    for (Route route : routes) {
      brokerIds.add(route.getLeaderId());
      // An iterator per route would take several times the memory of the response.
      for (int index = 0; index < route.getFollowerIdsCount(); index++) {
        brokerIds.add(route.getFollowerIds(index));
      }
    }
    for (SegmentInfo segment : result.getSegmentPage().getSegmentsList()) {
      segment.getReplicasList().forEach(replica -> brokerIds.add(replica.getBrokerId()));
    }
    var reply = result.toBuilder();
    for (int brokerId : brokerIds) {
      Member member = membership.findMember(brokerId);
      if (member != null) {
        reply.addBrokers(member.info());
      }
    }
    return reply.build();
  }
}
