package io.seglog.metadata.admin;

import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.ClientMethods;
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
import java.util.function.Consumer;
import java.util.function.Function;

/** Serves {@link ClientMethods#METADATA}, and adds the addresses of the brokers in each result. */
public final class MetadataHandler {
  /** Short, so that a client soon tries another broker if this one is cut off from the shard. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private MetadataHandler() {}

  /** {@code getAdmin} returns the instance with the permissions of a channel's peer. */
  public static void register(
      RpcNode rpc, Function<RpcChannel, TopicAdmin> getAdmin, Membership membership) {
    var sequencer = new RunSequencer(membership, rpc.getEnvironment().clock());
    rpc.registerMethod(
        RunSequencer.METHOD, call -> call.sendResponse(sequencer.handleRequest(call.getRequest())));
    rpc.registerMethod(
        ClientMethods.METADATA,
        call -> handleCall(call, getAdmin.apply(call.getChannel()), membership));
  }

  private static void handleCall(
      RpcCall<Operation, OperationResult> call, TopicAdmin admin, Membership membership) {
    Consumer<Operation> executor =
        operation ->
            admin.executeOperation(
                operation,
                TIMEOUT_NANOS,
                result -> call.sendResult(result.map(value -> addBrokers(value, membership))));
    if (call.getRequest().hasCreateTopic()) {
      call.getChannel()
          .getState(
              LeaderSuggester.class,
              channel -> admin.createLeaderSuggester(channel.getPeerHello().getDatacenter()))
          .suggestLeaders(
              call.getRequest().getCreateTopic(),
              creation -> executor.accept(Operation.newBuilder().setCreateTopic(creation).build()));
    } else {
      executor.accept(call.getRequest());
    }
  }

  private static OperationResult addBrokers(OperationResult result, Membership membership) {
    var brokerIds = new LinkedHashSet<Integer>();
    List<Route> routes =
        result.hasSegmentPage()
            ? List.of(result.getSegmentPage().getRoute())
            : result.getTopic().getRoutesList();
    for (Route route : routes) {
      brokerIds.add(route.getLeaderId());
      brokerIds.addAll(route.getFollowerIdsList());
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
