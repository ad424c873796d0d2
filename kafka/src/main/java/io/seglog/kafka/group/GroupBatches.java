package io.seglog.kafka.group;

import io.seglog.groups.GroupService;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.runtime.limits.ConcurrencyLimiter;
import io.seglog.runtime.loop.FanOut;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiMessage;

/** Answers a request that names several groups. Each may need every shard, so few run at a time. */
final class GroupBatches {
  private static final int MAX_GROUP_COUNT = 10_000;
  private static final int MAX_CONCURRENT_GROUP_COUNT = 32;

  private GroupBatches() {}

  static <T, R> void collectResponses(
      GroupService service,
      List<T> groups,
      BiConsumer<T, Consumer<R>> step,
      Function<List<R>, ApiMessage> responseFactory,
      Consumer<Result<ApiMessage>> callback) {
    if (groups.size() > MAX_GROUP_COUNT) {
      callback.accept(
          Result.ofFailure(
              ErrorCode.INVALID_REQUEST,
              "group count=%d must be at most %d".formatted(groups.size(), MAX_GROUP_COUNT)));
      return;
    }
    var limiter = new ConcurrencyLimiter(service.getEventLoop(), MAX_CONCURRENT_GROUP_COUNT);
    FanOut.<T, R>collectValues(
        groups.stream().distinct().toList(),
        (group, groupCallback) ->
            limiter.submitTask(done -> step.accept(group, done), groupCallback),
        responses -> callback.accept(Result.ofValue(responseFactory.apply(responses))));
  }
}
