package io.seglog.server.operations;

import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.runtime.rpc.RpcCall;
import io.seglog.runtime.rpc.RpcChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The broker commands of one connection. It distinguishes a new request from a poll for the
 * progress of an earlier request.
 */
final class CommandSession {
  /** A later repetition of a request is a new command. */
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Poll(ManageBrokerRequest request, long responseNanos) {}

  /** One received request. */
  final class Command {
    private final ManageBrokerRequest request;
    private final RpcCall<?, ManageBrokerResponse> call;

    private Command(ManageBrokerRequest request, RpcCall<?, ManageBrokerResponse> call) {
      this.request = request;
      this.call = call;
    }

    ManageBrokerRequest getRequest() {
      return request;
    }

    /** See {@link RpcCall#runIfAwaited}. */
    void runIfAwaited(Runnable action) {
      call.runIfAwaited(action);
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
      call.sendResult(result);
    }
  }

  private final RpcChannel channel;
  private final Map<Integer, Poll> pollsByBrokerId = new HashMap<>();

  CommandSession(RpcChannel channel) {
    this.channel = channel;
  }

  /** Clients may poll by repeating their request unchanged, which this converts to a poll. */
  Command createCommand(RpcCall<ManageBrokerRequest, ManageBrokerResponse> call) {
    ManageBrokerRequest request = call.getRequest();
    Poll poll = pollsByBrokerId.get(request.getBrokerId());
    if (poll != null
        && !request.getPoll()
        && channel.getPeerBroker() == null
        && poll.request().getAction() == request.getAction()
        && getNanoTime() - poll.responseNanos() < MAX_POLL_INTERVAL_NANOS) {
      return new Command(poll.request(), call);
    }
    return new Command(request, call);
  }

  private long getNanoTime() {
    return channel.getEnvironment().clock().getNanoTime();
  }
}
