package io.seglog.kafka.cluster;

import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.membership.Member;
import io.seglog.membership.MemberViews;
import io.seglog.protocol.TopicNames;
import io.seglog.protocol.message.ShardInfo;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/**
 * Directs Java admin clients away from a broker that reaches at most half of the members. The
 * others may be down, or may run beyond a partition. Only the client can find out, so it tries one
 * of them, and this broker keeps serving the shards that it reaches.
 */
public record MinorityRouting(AdapterContext context) {
  private static final class ControllerState {
    private boolean hasRefusedChange;
  }

  /** Returns the members that are alive or may return. */
  public List<Member> listCurrentMembers() {
    return context.getMembership().getView(MemberViews.CURRENT);
  }

  public boolean hasLiveMajority() {
    return context.getMembership().hasLiveMajority();
  }

  /**
   * Returns the unreachable members of which the client should try one as its controller, once
   * after each {@link #tryRedirectChange}. A client that cannot connect repeats its Metadata
   * request.
   */
  public List<Member> selectControllerCandidates(KafkaConnection connection) {
    if (!canRedirectFromMinority(connection) || !getControllerState(connection).hasRefusedChange) {
      return List.of();
    }
    getControllerState(connection).hasRefusedChange = false;
    return listCurrentMembers().stream().filter(Member::isDead).toList();
  }

  /**
   * Closes the connection of {@code call}, which must not have started, if only the unreachable
   * members could serve any of {@code topicNames}. Returns whether it did.
   */
  public boolean tryRedirectCall(KafkaCall<?> call, Collection<String> topicNames) {
    boolean redirects = needsRedirect(call, topicNames);
    if (redirects) {
      // The client would repeat an earlier change that it has no response to.
      call.runWhenWritable(call::closeConnection);
    }
    return redirects;
  }

  /** As {@link #tryRedirectCall}, but refuses a request to the controller with NOT_CONTROLLER. */
  public boolean tryRedirectChange(KafkaCall<?> call, Collection<String> topicNames) {
    boolean redirects = needsRedirect(call, topicNames);
    if (redirects) {
      getControllerState(call.getConnection()).hasRefusedChange = true;
      call.sendError(
          Errors.NOT_CONTROLLER.exception("this broker reaches no quorum of the topics' shards"));
    }
    return redirects;
  }

  private static ControllerState getControllerState(KafkaConnection connection) {
    return connection.getState(ControllerState.class, _ -> new ControllerState());
  }

  private boolean needsRedirect(KafkaCall<?> call, Collection<String> topicNames) {
    return !topicNames.isEmpty()
        && topicNames.stream().allMatch(this::lacksLiveQuorum)
        && canRedirectFromMinority(call.getConnection());
  }

  private boolean canRedirectFromMinority(KafkaConnection connection) {
    return connection.getProfile().repeatsAdminRequests() && !hasLiveMajority();
  }

  private boolean lacksLiveQuorum(String topicName) {
    ShardInfo shard = context.broker().shardMap().findShardByHash(TopicNames.hashName(topicName));
    return shard != null && 2 * context.listLiveVoters(shard).size() <= shard.getVoterIdsCount();
  }
}
