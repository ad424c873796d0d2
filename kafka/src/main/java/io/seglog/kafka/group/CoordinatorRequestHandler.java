package io.seglog.kafka.group;

import static java.util.Objects.requireNonNull;

import io.seglog.groups.GroupService;
import io.seglog.groups.statemachine.MemberClient;
import io.seglog.kafka.connection.ClientProfile;
import io.seglog.protocol.Result;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.jspecify.annotations.Nullable;

/**
 * Runs a request that only the group's coordinator serves, whether the client or its gateway has
 * sent it. Confined to the control loop.
 *
 * @param session needed only if the request changes offsets
 * @param waitListener runs once the group counts the payloads of a join or sync that waits
 */
record CoordinatorRequestHandler(
    GroupService groups,
    ClientProfile profile,
    MemberClient client,
    @Nullable CommitSession session,
    Runnable connectionCloser,
    Runnable waitListener) {
  void handleRequest(AbstractRequest request, Consumer<Result<ApiMessage>> callback) {
    var admin = new GroupAdminHandler(groups);

    switch (request) {
      case OffsetCommitRequest commit -> createCommitHandler().commitOffsets(commit, callback);
      case OffsetDeleteRequest deletion -> createCommitHandler().deleteOffsets(deletion, callback);
      case DeleteGroupsRequest deletion ->
          admin.deleteGroups(requireNonNull(session), deletion, callback);
      case DescribeGroupsRequest query -> admin.describeClassicGroups(query, callback);
      case ConsumerGroupDescribeRequest query -> admin.describeConsumerGroups(query, callback);
      default ->
          new MembershipHandler(groups, profile, client, connectionCloser, waitListener)
              .handleRequest(request, callback);
    }
  }

  private OffsetCommitHandler createCommitHandler() {
    return new OffsetCommitHandler(groups, requireNonNull(session), profile);
  }
}
