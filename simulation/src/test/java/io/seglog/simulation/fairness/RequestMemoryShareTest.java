package io.seglog.simulation.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.limits.MemoryBudget;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcAcceptor;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.runtime.simulated.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Without security, one native connection cannot hold all of {@code request.memory.bytes}. */
class RequestMemoryShareTest {
  private static final long LIMIT_BYTES = 1 << 20;
  private static final Address ADDRESS = new Address("server", 9093);

  private final Simulator simulator = new Simulator(1);
  private final MemoryBudget budget = new MemoryBudget(LIMIT_BYTES);

  @Test
  void admitsAnotherClientAfterOneHasReachedItsShare() throws IOException {
    Environment environment = simulator.createEnvironment(ADDRESS.host());
    var server = new RpcNode(environment, Hello.getDefaultInstance());
    server.setRequestMemory(budget);
    // An unanswered call keeps its reservation.
    server.registerMethod(ClientMethods.READ_SEGMENT, _ -> {});
    var acceptor = new RpcAcceptor(environment.eventLoop(), "test", List.of(server));
    environment.network().listen(ADDRESS, acceptor::acceptConnection);

    assertThat(sendRequests("heavy", 300))
        .isNotEmpty()
        .allMatch(result -> result.hasErrorCode(ErrorCode.OVERLOADED));
    assertThat(budget.getReservedBytes()).isBetween(LIMIT_BYTES / 2, LIMIT_BYTES * 3 / 4);
    assertThat(sendRequests("light", 2)).isEmpty();
  }

  /** Returns the refusals. */
  private List<Result<Empty>> sendRequests(String hostName, int requestCount) {
    var padding =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(new byte[5000]));
    var request =
        ReadSegmentRequest.newBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(999, padding.build()).build())
            .build();
    var client = new RpcNode(simulator.createEnvironment(hostName), Hello.getDefaultInstance());
    List<Result<Empty>> refusals = new ArrayList<>();
    for (int index = 0; index < requestCount; index++) {
      client.call(
          new Endpoint(ADDRESS, 0),
          ClientMethods.READ_SEGMENT,
          request,
          Duration.ofMinutes(1).toNanos(),
          refusals::add);
    }
    simulator.runFor(Duration.ofMillis(100));
    return refusals;
  }
}
