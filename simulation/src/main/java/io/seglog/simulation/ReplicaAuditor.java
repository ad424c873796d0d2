package io.seglog.simulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.client.admin.AdminCore;
import io.seglog.client.admin.RangeDescription;
import io.seglog.client.admin.TopicDescription;
import io.seglog.history.ReadStream;
import io.seglog.protocol.BatchView;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.RangeId;
import io.seglog.protocol.Result;
import io.seglog.protocol.SegmentId;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.BrokerIdentity;
import io.seglog.protocol.message.ClusterHealth;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Hello;
import io.seglog.protocol.message.ReadSegmentRequest;
import io.seglog.protocol.message.SegmentInfo;
import io.seglog.protocol.record.RecordCursor;
import io.seglog.runtime.rpc.Endpoint;
import io.seglog.runtime.rpc.RpcChannel;
import io.seglog.runtime.rpc.RpcNode;
import io.seglog.server.Broker;
import io.seglog.server.DataLoop;
import io.seglog.simulation.cluster.SimulatedBroker;
import io.seglog.simulation.cluster.SimulatedCluster;
import io.seglog.simulation.workload.Workload;
import io.seglog.simulation.workload.WorkloadTopic;
import io.seglog.storage.StoredSegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Compares the segments that the shards list with the replicas that the brokers store. */
final class ReplicaAuditor {
  private static final int REPLICA_COUNT = 3;
  private static final int READ_BYTES = 1 << 20;
  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record ListedSegment(WorkloadTopic topic, SegmentId id, SegmentInfo info) {}

  private record ReplicaId(SegmentId segmentId, int brokerId) {}

  private final SimulatedCluster cluster;
  private final Workload workload;
  private final AdminCore admin;
  private final RpcNode rpc;
  private final Set<ReplicaId> verifiedReplicas = new HashSet<>();

  /** The offsets of the records in the first replica that was read. The history checks values. */
  private final Map<SegmentId, List<Long>> offsetsBySegment = new HashMap<>();

  /** Creates the auditor of one round. It reads each replica until it has succeeded once. */
  ReplicaAuditor(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    admin = new AdminCore(workload.getVerifierClient());
    rpc = new RpcNode(workload.getVerifierClient().getEnvironment(), Hello.getDefaultInstance());
  }

  /**
   * Describes a sealed segment that lacks three readable copies, a replica that should have been
   * deleted, or a problem in the health report. Every record of every copy goes to the history.
   * Advances the simulation.
   */
  Optional<String> findProblem() {
    List<ListedSegment> segments = new ArrayList<>();
    for (WorkloadTopic topic : workload.getTopics()) {
      Result<TopicDescription> result = describeTopic(topic);
      if (result.isSuccess()) {
        addSegments(topic, result.getValue(), segments);
      } else if (!result.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)) {
        return Optional.of("cannot describe topic=" + topic.getName() + ": " + result);
      }
    }
    return findSegmentProblem(segments, this::findMissingCopy)
        .or(() -> findSegmentProblem(segments, this::findUnreadableCopy))
        .or(() -> findUnlistedReplica(segments))
        .or(this::findReportedProblem);
  }

  /** Describes a segment of {@code topic}, if it has any. Advances the simulation. */
  Optional<String> findRetainedRecords(WorkloadTopic topic) {
    Result<TopicDescription> result = describeTopic(topic);
    if (result.isFailure()) {
      return Optional.of("cannot describe topic=" + topic.getName() + ": " + result);
    }
    List<ListedSegment> segments = new ArrayList<>();
    addSegments(topic, result.getValue(), segments);
    return segments.stream()
        .map(segment -> "retention has not deleted " + describeSegment(segment))
        .findFirst();
  }

  private Result<TopicDescription> describeTopic(WorkloadTopic topic) {
    return cluster.getSimulator().awaitResult(done -> admin.describeTopic(topic.getName(), done));
  }

  private static void addSegments(
      WorkloadTopic topic, TopicDescription description, List<ListedSegment> segments) {
    TopicId topicId = TopicId.fromKey(description.info().getTopicId());
    for (RangeDescription range : description.ranges()) {
      for (SegmentInfo info : range.segments()) {
        segments.add(
            new ListedSegment(
                topic, new SegmentId(topicId.getRangeId(range.index()), info.getEpoch()), info));
      }
    }
  }

  private Optional<String> findSegmentProblem(
      List<ListedSegment> segments, Function<ListedSegment, Optional<String>> finder) {
    return segments.stream()
        .filter(segment -> segment.info().hasEndOffset())
        .flatMap(segment ->
            finder
                .apply(segment)
                .map(problem -> problem + ": " + describeSegment(segment))
                .stream())
        .findFirst();
  }

  private Optional<String> findMissingCopy(ListedSegment segment) {
    long copyCount =
        segment.info().getReplicasList().stream()
            .filter(
                replica -> getStoredEndOffset(segment, replica) >= segment.info().getEndOffset())
            .map(BrokerIdentity::getBrokerId)
            .distinct()
            .count();
    return copyCount >= REPLICA_COUNT
        ? Optional.empty()
        : Optional.of("only " + copyCount + " copies");
  }

  private Optional<String> findUnreadableCopy(ListedSegment segment) {
    for (BrokerIdentity replica : segment.info().getReplicasList()) {
      var replicaId = new ReplicaId(segment.id(), replica.getBrokerId());
      if (!verifiedReplicas.contains(replicaId)) {
        List<Long> offsets = new ArrayList<>();
        Result<Empty> result = readReplica(segment, findBroker(replica).orElseThrow(), offsets);
        if (result.isFailure()) {
          return Optional.of("broker " + replica.getBrokerId() + " answers " + result);
        }
        if (!offsets.equals(offsetsBySegment.computeIfAbsent(segment.id(), _ -> offsets))) {
          throw new AssertionError(
              "brokerId=%d has other records than another replica: %s"
                  .formatted(replica.getBrokerId(), describeSegment(segment)));
        }
        verifiedReplicas.add(replicaId);
      }
    }
    return Optional.empty();
  }

  private Result<Empty> readReplica(ListedSegment segment, Broker broker, List<Long> offsets) {
    RangeId rangeId = segment.id().rangeId();
    ReadStream stream =
        segment
            .topic()
            .getHistory()
            .getRange(rangeId.index())
            .openReadStream(rangeId.getTopicId(), segment.info().getBaseOffset());
    RpcChannel channel = rpc.getPooledChannel(Endpoint.ofRange(broker.context().info(), rangeId));
    Result<Empty> result = Result.DONE;
    while (result.isSuccess() && stream.getNextOffset() < segment.info().getEndOffset()) {
      var request =
          ReadSegmentRequest.newBuilder()
              .setSegment(segment.id().toKey())
              .setOffset(stream.getNextOffset())
              .setMaxBytes(READ_BYTES)
              .build();
      result =
          cluster
              .getSimulator()
              .awaitResult(callback ->
                  channel.call(
                      ClientMethods.READ_SEGMENT,
                      request,
                      Unpooled.EMPTY_BUFFER,
                      READ_TIMEOUT_NANOS,
                      (response, batches) -> {
                        recordBatches(batches, segment.topic(), stream, offsets);
                        callback.accept(response);
                      }));
    }
    return result;
  }

  private static void recordBatches(
      ByteBuf batches, WorkloadTopic topic, ReadStream stream, List<Long> offsets) {
    var batch = new BatchView();
    try (var cursor = new RecordCursor()) {
      while (batches.isReadable()) {
        batch.wrapBuffer(batches, batches.readerIndex());
        cursor.openBatch(batch);
        while (cursor.nextRecord()) {
          offsets.add(cursor.getOffset());
          stream.recordRead(cursor.getOffset(), topic.getPayloads().verifyRecord(cursor));
        }
        stream.skipCompactedOffsets(batch.getEndOffset());
        batches.skipBytes(batch.getSizeBytes());
      }
    }
  }

  private Optional<String> findUnlistedReplica(List<ListedSegment> segments) {
    Set<ReplicaId> listedReplicas = new HashSet<>();
    for (ListedSegment segment : segments) {
      segment
          .info()
          .getReplicasList()
          .forEach(
              replica -> listedReplicas.add(new ReplicaId(segment.id(), replica.getBrokerId())));
    }
    for (SimulatedBroker broker : cluster.getBrokers()) {
      for (DataLoop loop : broker.findInstance().map(Broker::dataLoops).orElse(List.of())) {
        for (StoredSegment stored : loop.context().store().listSegments()) {
          if (!listedReplicas.contains(new ReplicaId(stored.getSegmentId(), broker.getId()))) {
            return Optional.of(broker + " keeps the unlisted segment=" + stored.getSegmentId());
          }
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> findReportedProblem() {
    Result<ClusterHealth> health = cluster.getSimulator().awaitResult(admin::getClusterHealth);
    return health.isFailure()
        ? Optional.of("no health report: " + health)
        : health.getValue().getProblemsList().stream()
            .map(problem -> "the health report says: " + problem.getDescription())
            .findFirst();
  }

  private Optional<Broker> findBroker(BrokerIdentity replica) {
    return cluster
        .findBroker(replica.getBrokerId())
        .flatMap(SimulatedBroker::findInstance)
        .filter(broker -> broker.context().identity().getStorageId() == replica.getStorageId());
  }

  /** Returns -1 if the disk or its replica does not exist. */
  private long getStoredEndOffset(ListedSegment segment, BrokerIdentity replica) {
    return findBroker(replica)
        .flatMap(_ -> cluster.findBroker(replica.getBrokerId()))
        .flatMap(broker -> broker.findStoredSegment(segment.id()))
        .map(StoredSegment::getEndOffset)
        .orElse(-1L);
  }

  private String describeSegment(ListedSegment segment) {
    SegmentInfo info = segment.info();
    return "topic=%s segment=%s [%d, %d) completeReplicaMask=%d, stored end offsets by broker: %s"
        .formatted(
            segment.topic().getName(),
            segment.id(),
            info.getBaseOffset(),
            info.getEndOffset(),
            info.getCompleteReplicaMask(),
            info.getReplicasList().stream()
                .map(replica -> replica.getBrokerId() + "=" + getStoredEndOffset(segment, replica))
                .toList());
  }
}
