package io.seglog.metadata.leader;

import io.seglog.membership.Member;
import io.seglog.metadata.state.GroupStateTable;
import io.seglog.protocol.GroupMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.LoadGroupRequest;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Has the groups of a failed coordinator loaded before a member asks for them. The sessions of
 * members that failed too then time out, and do not delay a join that comes much later.
 */
final class OrphanedGroupScanner {
  private static final int MAX_CONCURRENT_LOAD_COUNT = 128;

  private final ShardContext context;
  private final GroupStateTable states;
  private final ConcurrencyLimiter limiter;
  private boolean isScanDue = true;
  private boolean isLoading;

  OrphanedGroupScanner(ShardContext context, GroupStateTable states) {
    this.context = context;
    this.states = states;
    limiter = new ConcurrencyLimiter(context.getEventLoop(), MAX_CONCURRENT_LOAD_COUNT);
  }

  void scheduleScan() {
    isScanDue = true;
  }

  void runTick() {
    if (!isScanDue || isLoading || !context.membership().isReady()) {
      return;
    }
    isScanDue = false;
    isLoading = true;
    Set<Long> liveIncarnations =
        context.membership().listMembers().stream()
            .filter(member -> !member.isDead())
            .map(member -> member.identity().getIncarnation())
            .collect(Collectors.toSet());
    FanOut.<String, Result<Empty>>collectValues(
        states.listOrphanedGroups(liveIncarnations),
        (group, callback) -> limiter.submitTask(done -> requestLoad(group, done), callback),
        results -> {
          isLoading = false;
          isScanDue |= results.stream().anyMatch(Result::isFailure);
        });
  }

  /** The group service of this broker passes the request to the coordinator. */
  private void requestLoad(String group, Consumer<Result<Empty>> callback) {
    Member local = context.membership().getLocalMember();
    context.callReplica(
        Endpoint.ofControlLoop(local.info()),
        GroupMethods.LOAD_GROUP,
        LoadGroupRequest.newBuilder().setGroup(group).setIsOrphaned(true).build(),
        callback);
  }
}
