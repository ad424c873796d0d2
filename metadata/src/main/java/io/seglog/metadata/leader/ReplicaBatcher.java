package io.seglog.metadata.leader;

import com.google.protobuf.MessageLite;
import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RequestBatcher;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Groups the items that one task produces by destination data loop. */
final class ReplicaBatcher<T> {

  private final Membership membership;
  private final RequestBatcher<T> requests;

  ReplicaBatcher(ShardContext context, BiConsumer<Endpoint, List<T>> sender) {
    membership = context.membership();
    requests = new RequestBatcher<>(context.getEventLoop(), sender);
  }

  /** Creates a batcher whose requests are hints: they are sent once, and the answer is ignored. */
  static <T, Q extends MessageLite> ReplicaBatcher<T> ofNotices(
      ShardContext context, RpcMethod<Q, Empty> method, Function<List<T>, Q> requestFactory) {
    return new ReplicaBatcher<>(
        context,
        (endpoint, items) ->
            context.callReplica(endpoint, method, requestFactory.apply(items), _ -> {}));
  }

  /** Drops {@code item} and returns false if the broker is unknown or dead. */
  boolean addItem(int brokerId, RangeId rangeId, T item) {
    Member member = membership.findMember(brokerId);
    if (member == null || member.isDead()) {
      return false;
    }
    requests.addItem(Endpoint.ofRange(member.info(), rangeId), item);
    return true;
  }
}
