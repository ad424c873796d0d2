package io.seglog.simulation.coordinator;

import io.seglog.simulation.coordinator.WireProducer.Protocol;

/** The requests of a producer, in the versions of its {@link Protocol}. */
class ProducerRequests extends TransactionRequests {
  final Protocol protocol;

  ProducerRequests(String id, Protocol protocol) {
    super(id, TransactionCluster.GROUP, protocol == Protocol.VERSION_2);
    this.protocol = protocol;
  }

  @Override
  int getProduceVersion() {
    return protocol == Protocol.KAFKAJS ? 7 : super.getProduceVersion();
  }

  @Override
  int getEndVersion() {
    return selectVersion(super.getEndVersion());
  }

  /** KafkaJS sends version 1 of every request to a coordinator. */
  int selectVersion(int otherVersion) {
    return protocol == Protocol.KAFKAJS ? 1 : otherVersion;
  }
}
