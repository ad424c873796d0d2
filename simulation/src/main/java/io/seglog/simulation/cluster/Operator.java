package io.seglog.simulation.cluster;

import io.seglog.client.admin.AdminCore;
import io.seglog.membership.Member;
import io.seglog.membership.Membership;
import io.seglog.protocol.Result;
import io.seglog.protocol.message.BrokerState;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.ManageBrokerResponse;
import io.seglog.runtime.simulated.Simulator;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats operator actions until they are complete, as the command line does. */
public final class Operator {
  private static final Logger LOG = LoggerFactory.getLogger(Operator.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration HEALTH_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration HEALTH_POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final SimulatedCluster cluster;
  private final AdminCore admin;
  private final Map<SimulatedBroker, String> remainingWorkByBroker = new LinkedHashMap<>();

  /**
   * Removed brokers whose last disk was still joining, so that the removal named an earlier one.
   */
  private final Set<SimulatedBroker> rejoinedBrokers = new LinkedHashSet<>();

  Operator(SimulatedCluster cluster) {
    this.cluster = cluster;
    admin = new AdminCore(cluster.addClient(REQUEST_TIMEOUT));
  }

  public void initializeCluster() {
    admin.initializeCluster(
        cluster.getProfile().shardCount(),
        cluster.getProfile().brokerCount(),
        result -> {
          if (result.isFailure()) {
            cluster.getSimulator().schedule(POLL_INTERVAL, this::initializeCluster);
          }
        });
  }

  /** Runs the simulation until the cluster reports no problem and no broker as unsafe to stop. */
  public void waitUntilHealthy() {
    Simulator simulator = cluster.getSimulator();
    long deadlineNanos = simulator.getNanoTime() + HEALTH_TIMEOUT.toNanos();
    while (true) {
      Result<ClusterHealth> result = simulator.awaitResult(admin::getClusterHealth);
      if (result.isSuccess()
          && result.getValue().getProblemsCount() == 0
          && result.getValue().getStopBlockersCount() == 0) {
        return;
      }
      if (simulator.getNanoTime() > deadlineNanos) {
        throw new AssertionError(
            "the cluster is not healthy after timeout=" + HEALTH_TIMEOUT + ": " + result);
      }
      simulator.runFor(HEALTH_POLL_INTERVAL);
    }
  }

  /** Starts {@code action}. Returns false if the broker is removed or has another action. */
  public boolean startAction(SimulatedBroker broker, ManageBrokerRequest.Action action) {
    if (!cluster.getBrokers().contains(broker)
        || remainingWorkByBroker.putIfAbsent(broker, action + " has started") != null) {
      return false;
    }
    if (action == ManageBrokerRequest.Action.DECOMMISSION) {
      broker.expectRemoval();
    }
    sendRequest(broker, action);
    return true;
  }

  /** Reactivates every drained broker, and describes an action that is incomplete. */
  public Optional<String> completeActions() {
    for (SimulatedBroker broker : cluster.getBrokers()) {
      if (broker
          .findMembership()
          .filter(view -> view.getLocalMember().state() != BrokerState.ACTIVE)
          .isPresent()) {
        startAction(broker, ManageBrokerRequest.Action.ACTIVATE);
      }
    }

    repeatExclusions();
    return remainingWorkByBroker.entrySet().stream().map(Object::toString).findFirst();
  }

  /** Excludes the removed brokers that are listed with a disk that their removal did not name. */
  public void repeatExclusions() {
    rejoinedBrokers.forEach(this::declareLostIfListed);
  }

  private void declareLostIfListed(SimulatedBroker broker) {
    boolean listed =
        streamViews()
            .anyMatch(view -> {
              Member member = view.findMember(broker.getId());
              return member != null && !view.isLost(member.identity());
            });
    if (listed && remainingWorkByBroker.putIfAbsent(broker, "is still listed") == null) {
      cluster.countEvent("repeated_exclusions");
      sendRequest(broker, ManageBrokerRequest.Action.DECLARE_LOST);
    }
  }

  private boolean isLastDiskExcluded(SimulatedBroker broker) {
    return broker
        .findLastIdentity()
        .filter(identity -> streamViews().anyMatch(view -> view.isLost(identity)))
        .isPresent();
  }

  private Stream<Membership> streamViews() {
    return cluster.getBrokers().stream().flatMap(broker -> broker.findMembership().stream());
  }

  private void sendRequest(SimulatedBroker broker, ManageBrokerRequest.Action action) {
    admin.manageBroker(broker.getId(), action, result -> handleResult(broker, action, result));
  }

  /** The disk of a removed broker is gone, which is when the refusal advises this option. */
  private void acceptLossOfLastCopy(SimulatedBroker broker) {
    cluster.countEvent("accepted_losses");
    ManageBrokerRequest.Action action = ManageBrokerRequest.Action.DECLARE_LOST;
    admin.manageBroker(
        ManageBrokerRequest.newBuilder()
            .setBrokerId(broker.getId())
            .setAction(action)
            .setAcceptsShardLoss(true)
            .build(),
        result -> handleResult(broker, action, result));
  }

  private void handleResult(
      SimulatedBroker broker,
      ManageBrokerRequest.Action action,
      Result<ManageBrokerResponse> result) {
    if (isFinalResult(broker, action, result)) {
      LOG.info("{} of {} has ended", action, broker);
      remainingWorkByBroker.remove(broker);
      if (action == ManageBrokerRequest.Action.DECOMMISSION) {
        cluster.removeBroker(broker);
      }
      rejoinedBrokers.remove(broker);
      if (!cluster.getBrokers().contains(broker)
          && (broker.wasUnmountedAtRemoval() || !isLastDiskExcluded(broker))) {
        rejoinedBrokers.add(broker);
      }
    } else if (result.hasErrorCode(ErrorCode.INVALID_REQUEST)
        && result.getFailure().getMessage().contains("last copy")
        && !cluster.getBrokers().contains(broker)) {
      acceptLossOfLastCopy(broker);
    } else {
      remainingWorkByBroker.put(
          broker, action + ": " + result.map(ManageBrokerResponse::getRemainingWork));
      cluster.getSimulator().schedule(POLL_INTERVAL, () -> sendRequest(broker, action));
    }
  }

  private boolean isFinalResult(
      SimulatedBroker broker,
      ManageBrokerRequest.Action action,
      Result<ManageBrokerResponse> result) {
    if (result.isSuccess()) {
      return result.getValue().getRemainingWork().isEmpty();
    }
    if (result.hasErrorCode(ErrorCode.UNKNOWN_BROKER)) {
      // The reply to the request that removed the broker was lost, or the broker never joined.
      return cluster.getBrokers().stream()
          .filter(other -> !other.equals(broker) || other.getMachine().isProcessRunning())
          .allMatch(other ->
              other
                  .findMembership()
                  .filter(view -> view.findMember(broker.getId()) == null)
                  .isPresent());
    }
    // A drain is refused while too few other brokers accept segments.
    return action == ManageBrokerRequest.Action.DRAIN
        && result.hasErrorCode(ErrorCode.INVALID_REQUEST);
  }
}
