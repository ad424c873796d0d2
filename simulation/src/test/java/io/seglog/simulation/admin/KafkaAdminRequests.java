package io.seglog.simulation.admin;

import java.util.List;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.jspecify.annotations.Nullable;

/** Builds the Kafka requests that change topics. Each has a timeout of 0. */
final class KafkaAdminRequests {
  private KafkaAdminRequests() {}

  /** For version 7. */
  static CreateTopicsRequestData buildCreate(String... names) {
    var request = new CreateTopicsRequestData().setTimeoutMs(0);
    for (String name : names) {
      request
          .topics()
          .add(
              new CreatableTopic()
                  .setName(name)
                  .setNumPartitions(1)
                  .setReplicationFactor((short) 3));
    }
    return request;
  }

  /** For version 5. */
  static DeleteTopicsRequestData buildDelete(String... names) {
    return new DeleteTopicsRequestData().setTopicNames(List.of(names));
  }

  /** For version 3. */
  static CreatePartitionsRequestData buildExpansion(String name, int partitionCount) {
    var request = new CreatePartitionsRequestData();
    request
        .topics()
        .add(
            new CreatePartitionsTopic()
                .setName(name)
                .setCount(partitionCount)
                .setAssignments(null));
    return request;
  }

  /** For version 2. */
  static DeleteRecordsRequestData buildTrim(String name, long offset) {
    var partitions = List.of(new DeleteRecordsPartition().setOffset(offset));
    return new DeleteRecordsRequestData()
        .setTopics(List.of(new DeleteRecordsTopic().setName(name).setPartitions(partitions)));
  }

  /** For version 1. A null {@code value} resets the key. */
  static IncrementalAlterConfigsRequestData buildUpdate(
      String name, String key, @Nullable String value) {
    return buildUpdate(
        name, key, value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET, value);
  }

  /** For version 1. */
  static IncrementalAlterConfigsRequestData buildUpdate(
      String name, String key, AlterConfigOp.OpType type, @Nullable String value) {
    var resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(name);
    resource
        .configs()
        .add(
            new IncrementalAlterConfigsRequestData.AlterableConfig()
                .setName(key)
                .setValue(value)
                .setConfigOperation(type.id()));
    var request = new IncrementalAlterConfigsRequestData();
    request.resources().add(resource);
    return request;
  }

  /** For version 2. */
  static AlterConfigsRequestData buildReplacement(String name, String key, @Nullable String value) {
    var resource =
        new AlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(name);
    resource
        .configs()
        .add(new AlterConfigsRequestData.AlterableConfig().setName(key).setValue(value));
    var request = new AlterConfigsRequestData();
    request.resources().add(resource);
    return request;
  }
}
