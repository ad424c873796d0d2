package io.seglog.server;

import io.seglog.membership.gossip.persistence.HintStore;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.PingResponse;
import io.seglog.runtime.Address;
import io.seglog.runtime.Environment;
import io.seglog.runtime.loop.FanOut;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.PeerProtocol;
import io.seglog.runtime.rpc.RpcNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Precedes the first change to the data directory of an earlier release, so that a broker which
 * starts while its cluster still runs that release can return to it. A peer of this release shows
 * that the upgrade has begun; a broker that was left behind must not block it then.
 */
final class UpgradeCheck {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeCheck.class);
  private static final int MAX_MEMBER_COUNT = 16;
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Brokers that are restarted together do not finish their stops together. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Environment environment;
  private final RpcNode rpc;
  private final List<Address> addresses;
  private final Consumer<Result<Empty>> callback;
  private final long startNanos;
  private boolean hasLoggedRefusal;

  /** Reads the known members, which blocks. */
  UpgradeCheck(BrokerContext context, Environment environment, Consumer<Result<Empty>> callback) {
    this.environment = environment;
    this.callback = callback;
    rpc = context.createRpcNode(environment);
    startNanos = environment.clock().getNanoTime();
    var members = new ArrayList<>(HintStore.readMemberAddresses(context.disk()));
    Collections.shuffle(members, environment.random());
    addresses =
        Stream.concat(
                context.settings().getValue(BrokerSettings.SEEDS).stream(),
                members.stream().limit(MAX_MEMBER_COUNT))
            .distinct()
            .toList();
  }

  void probePeers() {
    FanOut.<Address, Result<PingResponse>>collectValues(
        addresses,
        (address, done) ->
            rpc.callOnNewChannel(
                Endpoint.ofControlLoop(address),
                ClientMethods.PING,
                Empty.getDefaultInstance(),
                CALL_TIMEOUT_NANOS,
                done),
        this::handleResults);
  }

  private void handleResults(List<Result<PingResponse>> results) {
    Optional<String> refusal =
        results.stream().anyMatch(Result::isSuccess)
            ? Optional.empty()
            : results.stream()
                .map(Result::getFailure)
                .filter(PeerProtocol::isEarlierRelease)
                .map(Failure::getMessage)
                .findFirst();
    if (refusal.isEmpty()) {
      finishCheck(Result.DONE);
    } else if (environment.clock().getNanoTime() - startNanos >= TIMEOUT_NANOS) {
      finishCheck(
          Result.ofFailure(
              ErrorCode.WRONG_CLUSTER,
              refusal.get() + ". The earlier release can still use this data directory."));
    } else {
      if (!hasLoggedRefusal) {
        hasLoggedRefusal = true;
        LOG.warn("waiting for the other brokers to stop: {}", refusal.get());
      }
      environment.eventLoop().schedule(RETRY_DELAY_NANOS, this::probePeers);
    }
  }

  private void finishCheck(Result<Empty> result) {
    rpc.close();
    callback.accept(result);
  }
}
