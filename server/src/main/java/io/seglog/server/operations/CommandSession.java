package io.seglog.server.operations;

import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.runtime.rpc.RpcChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The broker commands of one connection. It distinguishes a new request from a late copy, and from
 * a poll for the progress of an earlier request.
 */
final class CommandSession {
  /** A later repetition of a request is a new command. */
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Older observations are discarded, because this process may have been paused. */
  private static final long MAX_OBSERVATION_AGE_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Poll(ManageBrokerRequest request, long responseNanos) {}

  /** One received request. */
  final class Command {
    private final ManageBrokerRequest request;
    private final Consumer<Result<ManageBrokerResponse>> callback;
    private final long arrivalNanos = getNanoTime();

    private Command(ManageBrokerRequest request, Consumer<Result<ManageBrokerResponse>> callback) {
      this.request = request;
      this.callback = callback;
    }

    ManageBrokerRequest getRequest() {
      return request;
    }

    /**
     * Runs {@code action} only if the sender still awaits the answer. A sender closes the
     * connection of a request that it abandons, so its reply to a ping proves that everything
     * observed before this call preceded the return of the sender's call. {@code action} must be
     * conditional on those observations.
     */
    void runIfAwaited(Runnable action) {
      channel.call(
          ClientMethods.PING,
          Empty.getDefaultInstance(),
          CONFIRMATION_TIMEOUT_NANOS,
          result -> {
            if (result.isSuccess() && getNanoTime() - arrivalNanos < MAX_OBSERVATION_AGE_NANOS) {
              action.run();
            } else {
              sendResult(
                  Result.ofFailure(
                      ErrorCode.UNREACHABLE, "the sender did not confirm the request in time"));
            }
          });
    }

    void sendResult(Result<ManageBrokerResponse> result) {
      if (result.isSuccess() && result.getValue().hasStorageId()) {
        ManageBrokerRequest poll =
            request.toBuilder()
                .setPoll(true)
                .setStorageId(result.getValue().getStorageId())
                .build();
        pollsByBrokerId.put(request.getBrokerId(), new Poll(poll, getNanoTime()));
      } else if (result.isSuccess() || !Failures.isRetryable(result.getFailure())) {
        pollsByBrokerId.remove(request.getBrokerId());
      }
      callback.accept(result);
    }
  }

  private final RpcChannel channel;
  private final Map<Integer, Poll> pollsByBrokerId = new HashMap<>();

  CommandSession(RpcChannel channel) {
    this.channel = channel;
  }

  /** Clients may poll by repeating their request unchanged, which this converts to a poll. */
  Command createCommand(
      ManageBrokerRequest request, Consumer<Result<ManageBrokerResponse>> callback) {
    Poll poll = pollsByBrokerId.get(request.getBrokerId());
    if (poll != null
        && !request.getPoll()
        && channel.getPeerBroker() == null
        && poll.request().getAction() == request.getAction()
        && getNanoTime() - poll.responseNanos() < MAX_POLL_INTERVAL_NANOS) {
      return new Command(poll.request(), callback);
    }
    return new Command(request, callback);
  }

  private long getNanoTime() {
    return channel.getEnvironment().clock().getNanoTime();
  }
}
