package io.seglog.kafka.connection;

import io.seglog.security.AuditLog;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;

/** Logs the administrative changes of one connection from their responses. */
final class KafkaAudit {
  private final KafkaConnection connection;
  private String lastCommit = "";

  KafkaAudit(KafkaConnection connection) {
    this.connection = connection;
  }

  /** The handlers of ACLs, credentials and quotas log the changes that they receive. */
  void logRefusal(AbstractRequest request, Errors error) {
    switch (request.apiKey()) {
      case CREATE_ACLS, DELETE_ACLS, ALTER_USER_SCRAM_CREDENTIALS, ALTER_CLIENT_QUOTAS ->
          logChange("change-access", "", request.apiKey().name, error.code());
      default -> {}
    }
  }

  void logResponse(ApiMessage request, ApiMessage response) {
    switch (response) {
      case CreateTopicsResponseData data
          when request instanceof CreateTopicsRequestData creation && !creation.validateOnly() ->
          data.topics()
              .forEach(topic ->
                  logChange(
                      "create-topic",
                      topic.name(),
                      describeCreation(creation, topic.name()),
                      topic.errorCode()));
      case CreatePartitionsResponseData data
          when request instanceof CreatePartitionsRequestData creation
              && !creation.validateOnly() ->
          data.results()
              .forEach(topic -> {
                var requested = creation.topics().find(topic.name());
                logChange(
                    "alter-topic",
                    topic.name(),
                    requested == null ? "" : "ranges=" + requested.count(),
                    topic.errorCode());
              });
      case DeleteTopicsResponseData data ->
          data.responses()
              .forEach(topic ->
                  logChange(
                      "delete-topic",
                      topic.name() != null ? topic.name() : topic.topicId().toString(),
                      "",
                      topic.errorCode()));
      case DeleteRecordsResponseData data ->
          data.topics()
              .forEach(topic ->
                  topic
                      .partitions()
                      .forEach(partition ->
                          logChange(
                              "trim-range",
                              topic.name(),
                              "range=%d start=%d"
                                  .formatted(partition.partitionIndex(), partition.lowWatermark()),
                              partition.errorCode())));
      case AlterConfigsResponseData data
          when request instanceof AlterConfigsRequestData change && !change.validateOnly() ->
          data.responses()
              .forEach(result ->
                  logConfigChange(
                      change, result.resourceType(), result.resourceName(), result.errorCode()));
      case IncrementalAlterConfigsResponseData data
          when request instanceof IncrementalAlterConfigsRequestData change
              && !change.validateOnly() ->
          data.responses()
              .forEach(result ->
                  logConfigChange(
                      change, result.resourceType(), result.resourceName(), result.errorCode()));
      case DeleteGroupsResponseData data ->
          data.results()
              .forEach(group -> logChange("delete-group", group.groupId(), "", group.errorCode()));
      case OffsetDeleteResponseData data when request instanceof OffsetDeleteRequestData deletion ->
          logChange(
              "delete-offsets",
              deletion.groupId(),
              joinTexts(deletion.topics().valuesList(), topic -> topic.name()),
              findError(
                  Stream.concat(
                      Stream.of(data.errorCode()),
                      data.topics().stream()
                          .flatMap(topic -> topic.partitions().stream())
                          .map(partition -> partition.errorCode()))));
      case OffsetCommitResponseData data
          when request instanceof OffsetCommitRequestData commit
              && commit.generationIdOrMemberEpoch() < 0 ->
          logCommit(
              commit.groupId(),
              findError(
                  data.topics().stream()
                      .flatMap(topic -> topic.partitions().stream())
                      .map(partition -> partition.errorCode())));
      // A member that leaves names its own member id.
      case LeaveGroupResponseData data
          when request instanceof LeaveGroupRequestData leave
              && leave.members().stream().anyMatch(member -> member.memberId().isEmpty()) ->
          logChange(
              "remove-members",
              leave.groupId(),
              joinTexts(leave.members(), member -> String.valueOf(member.groupInstanceId())),
              findError(
                  Stream.concat(
                      Stream.of(data.errorCode()),
                      data.members().stream().map(member -> member.errorCode()))));
      default -> {}
    }
  }

  /** A consumer without membership sends the same request as a reset, so repeats get no line. */
  private void logCommit(String group, short errorCode) {
    String commit = errorCode + " " + group;
    if (!commit.equals(lastCommit)) {
      lastCommit = commit;
      logChange("set-offsets", group, "", errorCode);
    }
  }

  /** A refused value may be a secret that was meant for a Kafka broker. */
  private void logConfigChange(
      ApiMessage request, byte resourceType, String name, short errorCode) {
    Stream<Map.Entry<String, String>> configs =
        request instanceof AlterConfigsRequestData replacement
            ? Stream.ofNullable(replacement.resources().find(resourceType, name))
                .flatMap(resource -> resource.configs().stream())
                .map(config -> Map.entry(config.name(), String.valueOf(config.value())))
            : Stream.ofNullable(
                    ((IncrementalAlterConfigsRequestData) request)
                        .resources()
                        .find(resourceType, name))
                .flatMap(resource -> resource.configs().stream())
                .map(config -> Map.entry(config.name(), String.valueOf(config.value())));
    logChange(
        resourceType == ConfigResource.Type.TOPIC.id() ? "alter-topic" : "alter-configs",
        name,
        joinTexts(configs.toList(), config -> errorCode == 0 ? config.toString() : config.getKey()),
        errorCode);
  }

  private void logChange(String action, String resource, String details, short errorCode) {
    connection
        .createAuditLog()
        .logChange(
            action,
            resource,
            details,
            errorCode == 0 ? AuditLog.SUCCESS : Errors.forCode(errorCode).name());
  }

  private static String describeCreation(CreateTopicsRequestData request, String name) {
    var topic = request.topics().find(name);
    return topic == null || topic.numPartitions() < 0 ? "" : "ranges=" + topic.numPartitions();
  }

  private static short findError(Stream<Short> errorCodes) {
    return errorCodes.filter(code -> code != 0).findFirst().orElse((short) 0);
  }

  private static <T> String joinTexts(List<T> items, Function<T, String> formatItem) {
    return items.stream().map(formatItem).collect(Collectors.joining(" "));
  }
}
