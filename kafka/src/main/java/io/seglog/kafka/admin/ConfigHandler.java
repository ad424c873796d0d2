package io.seglog.kafka.admin;

import static java.util.Objects.requireNonNullElse;

import io.seglog.kafka.admin.AdminOperations.Options;
import io.seglog.kafka.cluster.KafkaErrors;
import io.seglog.kafka.cluster.MinorityRouting;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.metadata.operation.TopicConfigs;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.loop.FanOut;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AlterConfigsRequest;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.jspecify.annotations.Nullable;

/** Serves DescribeConfigs, IncrementalAlterConfigs and AlterConfigs. Only topics can be changed. */
public record ConfigHandler(AdminOperations operations) {
  /** An entry of a response, while it is built and encoded. */
  private static final int HEAP_BYTES_PER_CONFIG = 256;

  private static final ApiError RESOURCE_REFUSED =
      new ApiError(
          Errors.INVALID_REQUEST,
          "only topics can be configured through the Kafka protocol; see seglog topic defaults and"
              + " the broker settings");

  public void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.DESCRIBE_CONFIGS, 4, DescribeConfigsRequest.class, this::describeConfigs);
    registry.registerApi(
        ApiKeys.INCREMENTAL_ALTER_CONFIGS,
        1,
        IncrementalAlterConfigsRequest.class,
        operations.guardHandler((guarded, call) -> new ConfigHandler(guarded).updateConfigs(call)));
    registry.registerApi(
        ApiKeys.ALTER_CONFIGS,
        2,
        AlterConfigsRequest.class,
        operations.guardHandler(
            (guarded, call) -> new ConfigHandler(guarded).replaceConfigs(call)));
  }

  static ConfigEntry createEntry(String key, @Nullable String value) {
    var entry = ConfigEntry.newBuilder().setKey(key);
    return (value == null ? entry : entry.setValue(value)).build();
  }

  /** A null value, as from a script's unset variable, must not reset its key to the default. */
  static String describeNullValue(String key) {
    return "key " + Failures.quoteText(key) + " has a null value";
  }

  static String requireValue(String key, @Nullable String value) {
    if (value == null) {
      throw Errors.INVALID_REQUEST.exception(describeNullValue(key));
    }
    return value;
  }

  static List<DescribeConfigsResourceResult> describeTopicConfig(List<ConfigEntry> overrides) {
    Map<String, String> valuesByKey =
        overrides.stream().collect(Collectors.toMap(ConfigEntry::getKey, ConfigEntry::getValue));
    return TopicConfigs.ALL.stream()
        .map(setting ->
            new DescribeConfigsResourceResult()
                .setName(setting.key())
                .setValue(valuesByKey.getOrDefault(setting.key(), setting.defaultValue()))
                .setConfigSource(
                    (valuesByKey.containsKey(setting.key())
                            ? ConfigSource.TOPIC_CONFIG
                            : ConfigSource.DEFAULT_CONFIG)
                        .id())
                .setDocumentation(setting.description()))
        .toList();
  }

  private void describeConfigs(KafkaCall<DescribeConfigsRequest> call) {
    List<String> topicNames =
        call.getRequest().data().resources().stream()
            .filter(resource -> resource.resourceType() == ConfigResource.Type.TOPIC.id())
            .map(resource -> resource.resourceName())
            .toList();
    if (new MinorityRouting(operations.context()).tryRedirectCall(call, topicNames)) {
      return;
    }
    FanOut.<DescribeConfigsResource, DescribeConfigsResult>collectValues(
        listDistinctResources(call.getRequest().data().resources()),
        (resource, done) ->
            describeResource(call, resource, result -> done.accept(reserveMemory(call, result))),
        results -> call.sendResponse(new DescribeConfigsResponseData().setResults(results)));
  }

  /** Compares strings, because a hash set of Kafka's objects is quadratic for colliding names. */
  private static List<DescribeConfigsResource> listDistinctResources(
      List<DescribeConfigsResource> resources) {
    var descriptions = new HashSet<String>();
    return resources.stream().filter(resource -> descriptions.add(resource.toString())).toList();
  }

  /** Counts {@code result} until the response is sent, or turns it into a retriable error. */
  private static DescribeConfigsResult reserveMemory(
      KafkaCall<DescribeConfigsRequest> call, DescribeConfigsResult result) {
    long heapBytes = 0;
    for (DescribeConfigsResourceResult config : result.configs()) {
      if (!call.getRequest().data().includeDocumentation()) {
        config.setDocumentation(null);
      }
      heapBytes +=
          HEAP_BYTES_PER_CONFIG + 2L * requireNonNullElse(config.documentation(), "").length();
    }
    return heapBytes == 0 || call.getReservation().tryGrow(heapBytes)
        ? result
        : result
            .setConfigs(List.of())
            .setErrorCode(Errors.REQUEST_TIMED_OUT.code())
            .setErrorMessage(
                "request.memory.bytes is exhausted; describe fewer resources at a time");
  }

  private void describeResource(
      KafkaCall<?> call,
      DescribeConfigsResource resource,
      Consumer<DescribeConfigsResult> callback) {
    var topic = TopicSelector.ofName(resource.resourceName());
    switch (ConfigResource.Type.forId(resource.resourceType())) {
      case TOPIC ->
          operations
              .directory()
              .restrictAccess(call.getConnection(), Permission.DESCRIBE_CONFIGS)
              .lookUpTopic(
                  topic,
                  lookup ->
                      callback.accept(
                          createDescription(
                              resource,
                              KafkaErrors.toAdminError(lookup, topic),
                              lookup.isSuccess()
                                  ? describeTopicConfig(lookup.getValue().getConfigOverridesList())
                                  : List.of())));
      case BROKER, BROKER_LOGGER -> callback.accept(describeBroker(call, resource));
      default -> callback.accept(createDescription(resource, RESOURCE_REFUSED, List.of()));
    }
  }

  /**
   * Kafka's keys are the same on all brokers of a usual cluster, and any client may read them. The
   * settings need a request to their broker, and the permission to describe the cluster's configs.
   */
  private DescribeConfigsResult describeBroker(
      KafkaCall<?> call, DescribeConfigsResource resource) {
    var configs = new BrokerConfigs(operations.context());
    TopicAuthorizer authorizer = call.getConnection().getAuthorizer();
    boolean isAllowed =
        authorizer == null
            || authorizer
                .getPrincipal()
                .isAllowed(Permission.DESCRIBE_CONFIGS, ResourceKind.CLUSTER, "");
    int localId = operations.context().getMembership().getLocalMember().getBrokerId();
    boolean isLocal = resource.resourceName().equals(String.valueOf(localId));
    if (resource.resourceType() == ConfigResource.Type.BROKER.id()) {
      if (!resource.resourceName().matches("\\d*")) {
        return createDescription(
            resource,
            new ApiError(Errors.INVALID_REQUEST, "resourceName must be a broker id, or empty"),
            List.of());
      }
      var entries = new ArrayList<>(configs.describeKafkaKeys());
      entries.addAll(isAllowed && isLocal ? configs.describeSettings() : List.of());
      return createDescription(resource, ApiError.NONE, entries);
    } else if (!isAllowed) {
      return createDescription(
          resource, new ApiError(Errors.CLUSTER_AUTHORIZATION_FAILED), List.of());
    }
    return isLocal
        ? createDescription(resource, ApiError.NONE, BrokerConfigs.describeLoggers())
        : createDescription(
            resource,
            new ApiError(
                Errors.INVALID_REQUEST, "resourceName must be this broker's id, " + localId),
            List.of());
  }

  private static DescribeConfigsResult createDescription(
      DescribeConfigsResource resource,
      ApiError error,
      List<DescribeConfigsResourceResult> configs) {
    List<String> keys = requireNonNullElse(resource.configurationKeys(), List.of());
    return new DescribeConfigsResult()
        .setResourceType(resource.resourceType())
        .setResourceName(resource.resourceName())
        .setErrorCode(error.error().code())
        .setErrorMessage(error.message())
        .setConfigs(
            configs.stream()
                .filter(config -> keys.isEmpty() || keys.contains(config.name()))
                .toList());
  }

  private void updateConfigs(KafkaCall<IncrementalAlterConfigsRequest> call) {
    IncrementalAlterConfigsRequestData request = call.getRequest().data();
    FanOut.collectValues(
        List.copyOf(request.resources()),
        (resource, done) ->
            alterResource(
                resource.resourceType(),
                resource.resourceName(),
                topic -> ConfigUpdates.planUpdates(resource, topic),
                request.validateOnly(),
                error ->
                    done.accept(
                        new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                            .setResourceType(resource.resourceType())
                            .setResourceName(resource.resourceName())
                            .setErrorCode(error.error().code())
                            .setErrorMessage(error.message()))),
        (List<IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse> results) ->
            call.sendResponse(new IncrementalAlterConfigsResponseData().setResponses(results)));
  }

  private void replaceConfigs(KafkaCall<AlterConfigsRequest> call) {
    AlterConfigsRequestData request = call.getRequest().data();
    FanOut.collectValues(
        List.copyOf(request.resources()),
        (resource, done) ->
            alterResource(
                resource.resourceType(),
                resource.resourceName(),
                topic -> planReplacement(resource, topic),
                request.validateOnly(),
                error ->
                    done.accept(
                        new AlterConfigsResponseData.AlterConfigsResourceResponse()
                            .setResourceType(resource.resourceType())
                            .setResourceName(resource.resourceName())
                            .setErrorCode(error.error().code())
                            .setErrorMessage(error.message()))),
        (List<AlterConfigsResponseData.AlterConfigsResourceResponse> results) ->
            call.sendResponse(new AlterConfigsResponseData().setResponses(results)));
  }

  /**
   * AlterConfigs restores the default of every key that the request omits. The shard skips the keys
   * without an override, so a reset of all keys replaces the config atomically.
   */
  private static AlterTopic.Builder planReplacement(
      AlterConfigsRequestData.AlterConfigsResource resource, TopicInfo topic) {
    var entriesByKey = new TreeMap<String, ConfigEntry>();
    TopicConfigs.ALL.forEach(
        setting -> entriesByKey.put(setting.key(), createEntry(setting.key(), null)));
    topic
        .getConfigOverridesList()
        .forEach(entry -> entriesByKey.put(entry.getKey(), createEntry(entry.getKey(), null)));
    resource
        .configs()
        .forEach(config -> entriesByKey.remove(TopicConfigs.normalizeKey(config.name())));
    for (var config : resource.configs()) {
      String key = config.name();
      if (entriesByKey.put(key, createEntry(key, requireValue(key, config.value()))) != null) {
        throw Errors.INVALID_REQUEST.exception("key " + Failures.quoteText(key) + " is repeated");
      }
    }
    return AlterTopic.newBuilder().addAllConfigChanges(entriesByKey.values());
  }

  private void alterResource(
      byte type,
      String name,
      Function<TopicInfo, AlterTopic.Builder> planner,
      boolean validateOnly,
      Consumer<ApiError> callback) {
    if (type == ConfigResource.Type.TOPIC.id()) {
      operations.alterTopic(name, planner, new Options(validateOnly), callback);
    } else {
      callback.accept(RESOURCE_REFUSED);
    }
  }
}
