package io.seglog.replication;

import io.seglog.protocol.SegmentId;
import java.util.List;

/**
 * An active segment that cannot be sealed safely with the replicas that respond.
 *
 * @param awaitedBrokerIds replicas that must return or be declared lost
 * @param lostBrokerIds replicas whose data is lost or damaged
 * @param survivingBrokerIds replicas that respond, longest first
 */
public record BlockedRecovery(
    String topicName,
    SegmentId segmentId,
    List<Integer> awaitedBrokerIds,
    List<Integer> lostBrokerIds,
    List<Integer> survivingBrokerIds) {}
