package io.seglog.kafka.admin;

import io.seglog.kafka.admin.AdminOperations.Options;
import io.seglog.kafka.admin.LateChangeCheck.Change;
import io.seglog.protocol.message.ChangeOrigin.Kind;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/** The changes that one request makes to topics that it selects by name. */
record TopicChanges(Kind kind, Options options, List<Change> changes) {
  private static final byte TOPIC_TYPE = ConfigResource.Type.TOPIC.id();

  private TopicChanges(Kind kind, Options options, Stream<Change> changes) {
    this(kind, options, options.validateOnly() ? List.of() : changes.distinct().toList());
  }

  static TopicChanges fromRequest(ApiMessage message) {
    return switch (message) {
      case CreateTopicsRequestData request ->
          new TopicChanges(
              Kind.CREATE,
              new Options(request.timeoutMs(), request.validateOnly()),
              request.topics().stream().map(topic -> new Change(topic.name(), 0)));
      case DeleteTopicsRequestData request ->
          new TopicChanges(
              Kind.DELETE,
              new Options(request.timeoutMs(), /* validateOnly= */ false),
              Stream.concat(
                      request.topicNames().stream(),
                      request.topics().stream().map(DeleteTopicState::name))
                  .filter(name -> name != null && !name.isEmpty())
                  .map(name -> new Change(name, 0)));
      case CreatePartitionsRequestData request ->
          new TopicChanges(
              Kind.EXPAND,
              new Options(request.timeoutMs(), request.validateOnly()),
              request.topics().stream().map(topic -> new Change(topic.name(), topic.count())));
      // A retry groups the partitions by their new leaders, so each has its own fingerprint.
      case DeleteRecordsRequestData request ->
          new TopicChanges(
              Kind.TRIM,
              new Options(request.timeoutMs(), /* validateOnly= */ false),
              request.topics().stream()
                  .flatMap(topic ->
                      topic.partitions().stream()
                          .map(partition ->
                              new Change(
                                  topic.name(),
                                  partition.partitionIndex(),
                                  partition.hashCode()))));
      case IncrementalAlterConfigsRequestData request ->
          new TopicChanges(
              Kind.CONFIGURE,
              new Options(request.validateOnly()),
              request.resources().stream()
                  .filter(resource -> resource.resourceType() == TOPIC_TYPE)
                  .map(resource ->
                      new Change(resource.resourceName(), hashEntries(resource.configs()))));
      case AlterConfigsRequestData request ->
          new TopicChanges(
              Kind.CONFIGURE,
              new Options(request.validateOnly()),
              request.resources().stream()
                  .filter(resource -> resource.resourceType() == TOPIC_TYPE)
                  .map(resource ->
                      new Change(resource.resourceName(), hashEntries(resource.configs()))));
      default ->
          throw new IllegalArgumentException("apiKey=" + message.apiKey() + " changes no topic");
    };
  }

  /** The entries' own hash codes omit their values. The order of the entries has no effect. */
  private static int hashEntries(Collection<?> entries) {
    return entries.stream().mapToInt(entry -> entry.toString().hashCode()).sum();
  }
}
