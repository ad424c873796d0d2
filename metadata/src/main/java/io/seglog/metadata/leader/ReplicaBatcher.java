package io.seglog.metadata.leader;

import com.google.protobuf.MessageLite;
import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.RpcMethod;
import io.seglog.protocol.message.Empty;
import io.seglog.runtime.CoalescedTask;
import io.seglog.runtime.rpc.Endpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Groups the items that one task produces by destination data loop. */
final class ReplicaBatcher<T> {
  private static final int MAX_ITEMS_PER_REQUEST = 4096;

  private final Membership membership;
  private final BiConsumer<Endpoint, List<T>> sender;
  private final Map<Endpoint, List<T>> itemsByEndpoint = new LinkedHashMap<>();
  private final CoalescedTask sendTask;

  ReplicaBatcher(ShardContext context, BiConsumer<Endpoint, List<T>> sender) {
    this.sender = sender;
    membership = context.membership();
    sendTask = new CoalescedTask(context.getEventLoop(), this::sendItems);
  }

  /** Creates a batcher whose requests are hints: they are sent once, and the answer is ignored. */
  static <T, Q extends MessageLite> ReplicaBatcher<T> ofNotices(
      ShardContext context, RpcMethod<Q, Empty> method, Function<List<T>, Q> requestFactory) {
    return new ReplicaBatcher<>(
        context,
        (endpoint, items) ->
            context.callReplica(endpoint, method, requestFactory.apply(items), _ -> {}));
  }

  /** Drops {@code item} if the broker is unknown or dead. */
  void addItem(int brokerId, RangeId rangeId, T item) {
    Member member = membership.findMember(brokerId);
    if (member != null && !member.isDead()) {
      itemsByEndpoint
          .computeIfAbsent(Endpoint.ofRange(member.info(), rangeId), _ -> new ArrayList<>())
          .add(item);
      sendTask.requestRun();
    }
  }

  private void sendItems() {
    itemsByEndpoint.forEach((endpoint, items) -> {
      for (int start = 0; start < items.size(); start += MAX_ITEMS_PER_REQUEST) {
        sender.accept(
            endpoint, items.subList(start, Math.min(items.size(), start + MAX_ITEMS_PER_REQUEST)));
      }
    });
    itemsByEndpoint.clear();
  }
}
