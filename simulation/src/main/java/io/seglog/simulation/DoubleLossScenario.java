package io.seglog.simulation;

import io.seglog.client.admin.AdminCore;
import io.seglog.client.admin.RangeDescription;
import io.seglog.client.admin.TopicDescription;
import io.seglog.client.common.TopicRange;
import io.seglog.history.RangeHistory;
import io.seglog.metadata.state.ReplicaSet;
import io.seglog.protocol.Failures;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.ManageBrokerRequest;
import io.seglog.protocol.message.Route;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.replication.RangeLoad;
import io.seglog.simulation.cluster.ClusterProfile;
import io.seglog.simulation.cluster.Sampler;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.workload.Workload;
import io.seglog.simulation.workload.WorkloadTopic;
import io.seglog.storage.StoredSegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Two replicas of an active segment are lost, which is outside G1. The operator's unclean seals may
 * drop only what no other broker holds, and no offset may be reused.
 */
final class DoubleLossScenario implements Scenario {
  /** Two of five voters are a minority. */
  private static final int MIN_BROKER_COUNT = 7;

  /** Lets clients receive the last responses of the lost brokers. */
  private static final Duration SETTLING_DELAY = Duration.ofSeconds(5);

  private static final int MAX_ATTEMPT_COUNT = 100;

  @Override
  public ClusterProfile drawProfile(Sampler sampler) {
    return ClusterProfile.drawProfile(sampler, MIN_BROKER_COUNT, 12);
  }

  @Override
  public boolean requiresAvailability() {
    return false;
  }

  @Override
  public void runRound(SimulatedCluster cluster, Workload workload) {
    Sampler sampler = cluster.getSampler();
    cluster.getSimulator().runFor(sampler.drawDuration(1000, 8000));
    cluster.getOperator().waitUntilHealthy();
    var round = new Round(cluster, workload, new AdminCore(workload.getVerifierClient()));
    if (cluster.getBrokers().size() >= MIN_BROKER_COUNT) {
      round.loseTwoReplicas();
    }
  }

  private record Round(SimulatedCluster cluster, Workload workload, AdminCore admin) {
    void loseTwoReplicas() {
      Sampler sampler = cluster.getSampler();
      List<SimulatedBroker> replicas = drawReplicas();
      if (replicas.size() < ReplicaSet.FULL_SIZE) {
        return;
      }
      SimulatedBroker survivor = replicas.getFirst();
      if (sampler.drawBoolean(0.8)) {
        survivor.getMachine().cutPower();
      }
      cluster.getSimulator().runFor(sampler.drawDuration(20, 2000));
      List<SimulatedBroker> lostBrokers = replicas.subList(1, replicas.size());
      for (SimulatedBroker broker : lostBrokers) {
        cluster.getOperator().startAction(broker, ManageBrokerRequest.Action.DECLARE_LOST);
        cluster.removeBroker(broker);
      }
      survivor.startIfStopped();
      repeatUntilTrue(
          () -> survivor.isReady() && cluster.getOperator().completeActions().isEmpty());
      cluster.getSimulator().runFor(SETTLING_DELAY);
      List<Integer> lostIds = lostBrokers.stream().map(SimulatedBroker::getId).toList();
      for (WorkloadTopic topic : workload.getTopics()) {
        repeatUntilTrue(() -> acceptLoss(topic, lostIds));
      }
    }

    /** Returns the replicas of a written segment, in random order but with broker 0 first. */
    private List<SimulatedBroker> drawReplicas() {
      List<Route> routes =
          cluster.getBrokers().stream()
              .flatMap(broker -> broker.findInstance().stream())
              .flatMap(instance -> instance.dataLoops().stream())
              .flatMap(loop -> loop.replication().listRangeLoads().stream())
              .map(RangeLoad::route)
              .toList();
      if (routes.isEmpty()) {
        return List.of();
      }
      Route route = cluster.getSampler().drawElement(routes);
      var brokerIds = new ArrayList<>(route.getFollowerIdsList());
      brokerIds.add(route.getLeaderId());
      // Broker 0 survives, so that one seed and bootstrap address remains valid.
      return cluster.getSampler().drawElements(brokerIds, brokerIds.size()).stream()
          .sorted(Comparator.comparing(brokerId -> brokerId != 0))
          .flatMap(brokerId -> cluster.findBroker(brokerId).stream())
          .toList();
    }

    /** Seals ranges with stalled or unreadable segments. Returns true once none remains. */
    private boolean acceptLoss(WorkloadTopic topic, List<Integer> lostIds) {
      Result<TopicDescription> result =
          cluster.getSimulator().awaitResult(done -> admin.describeTopic(topic.getName(), done));
      if (result.isFailure()) {
        return result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC);
      }
      TopicId topicId = TopicId.fromKey(result.getValue().info().getTopicId());
      boolean resolved = true;
      for (RangeDescription range : result.getValue().ranges()) {
        boolean needsSeal = false;
        for (SegmentInfo segment : range.segments()) {
          var segmentId = new SegmentId(topicId.getRangeId(range.index()), segment.getEpoch());
          List<BrokerIdentity> survivors =
              segment.getReplicasList().stream()
                  .filter(replica -> !lostIds.contains(replica.getBrokerId()))
                  .toList();
          if (segment.getReplicasCount() - survivors.size() == lostIds.size()) {
            // The rebuild also reads the copies that the shard does not list.
            long storedEndOffset =
                cluster.getBrokers().stream()
                    .map(SimulatedBroker::getId)
                    .mapToLong(brokerId -> getStoredEndOffset(brokerId, segmentId))
                    .reduce(segment.getBaseOffset(), Math::max);
            recordLoss(topic, segmentId, segment, storedEndOffset);
            needsSeal |=
                !segment.hasEndOffset()
                    || survivors.stream()
                            .mapToLong(
                                replica -> getStoredEndOffset(replica.getBrokerId(), segmentId))
                            .reduce(segment.getBaseOffset(), Math::max)
                        < segment.getEndOffset();
          }
        }
        if (needsSeal) {
          repeatUntilTrue(() -> sealUncleanly(new TopicRange(topic.getName(), range.index())));
          resolved = false;
        }
      }
      return resolved;
    }

    private void recordLoss(
        WorkloadTopic topic, SegmentId segmentId, SegmentInfo segment, long storedEndOffset) {
      RangeId rangeId = segmentId.rangeId();
      RangeHistory history = topic.getHistory().getRange(rangeId.index());
      if (!segment.hasEndOffset()) {
        if (history.getCommittedEndOffset(rangeId.getTopicId()) > storedEndOffset) {
          cluster.countEvent("lossy_unclean_seals");
        }
        history.recordGap(rangeId.getTopicId(), storedEndOffset);
      } else if (storedEndOffset < segment.getEndOffset()) {
        history.recordGap(rangeId.getTopicId(), storedEndOffset, segment.getEndOffset());
      }
    }

    /** Returns whether the range has stopped waiting for the operator. */
    private boolean sealUncleanly(TopicRange range) {
      Result<Empty> result =
          cluster.getSimulator().awaitResult(done -> admin.sealUncleanly(range, done));
      return result.isSuccess() || !Failures.isRetryable(result.getFailure());
    }

    private long getStoredEndOffset(int brokerId, SegmentId segmentId) {
      return cluster
          .findBroker(brokerId)
          .flatMap(broker -> broker.findStoredSegment(segmentId))
          .map(StoredSegment::getEndOffset)
          .orElse(-1L);
    }

    private void repeatUntilTrue(BooleanSupplier attempt) {
      for (int count = 0; !attempt.getAsBoolean(); count++) {
        if (count == MAX_ATTEMPT_COUNT) {
          throw new AssertionError("the operator is not done after attemptCount=" + count);
        }
        cluster.getSimulator().runFor(Duration.ofSeconds(1));
      }
    }
  }
}
