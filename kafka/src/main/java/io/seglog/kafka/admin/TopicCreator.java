package io.seglog.kafka.admin;

import io.seglog.groups.statemachine.TopicUuids;
import io.seglog.kafka.admin.AdminOperations.Options;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.TopicSelector;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.kafka.connection.KeyedArrayCost;
import io.seglog.membership.TopicCap;
import io.seglog.metadata.admin.LeaderSuggester;
import io.seglog.metadata.operation.ConfigEntries;
import io.seglog.metadata.operation.OperationValidator;
import io.seglog.protocol.Failures;
import io.seglog.protocol.Result;
import io.seglog.protocol.TopicId;
import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.ConfigEntry;
import io.seglog.protocol.message.CreateTopic;
import io.seglog.protocol.message.Empty;
import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.OperationResult;
import io.seglog.protocol.message.TopicInfo;
import io.seglog.runtime.loop.FanOut;
import io.seglog.security.AuditLog;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResultCollection;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.jspecify.annotations.Nullable;

/** Serves CreateTopics and CreatePartitions. */
public record TopicCreator(AdminOperations operations) {
  static final short REPLICA_COUNT = 3;
  private static final ApiError ASSIGNMENTS_REFUSED =
      new ApiError(
          Errors.INVALID_REPLICA_ASSIGNMENT,
          "replica assignments are not supported: brokers are chosen for each segment");
  private static final ApiError DUPLICATE_NAME =
      new ApiError(Errors.INVALID_REQUEST, "the request names the topic more than once");

  public void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.CREATE_TOPICS,
        7,
        CreateTopicsRequest.class,
        operations.guardHandler((guarded, call) -> new TopicCreator(guarded).createTopics(call)));
    registry.registerApi(
        ApiKeys.CREATE_PARTITIONS,
        3,
        CreatePartitionsRequest.class,
        operations.guardHandler(
            (guarded, call) -> new TopicCreator(guarded).createPartitions(call)));
  }

  /** Tries to create a topic with the default settings, and logs the outcome. */
  public void createDefaultTopic(String name, AuditLog audit, Runnable callback) {
    var request =
        new CreatableTopic()
            .setName(name)
            .setNumPartitions(CreateTopicsRequest.NO_NUM_PARTITIONS)
            .setReplicationFactor(REPLICA_COUNT);
    createTopic(
        request,
        new Options(/* validateOnly= */ false),
        /* suggester= */ null,
        result -> {
          audit.logChange(
              "create-topic",
              name,
              "automatic",
              result.errorCode() == 0
                  ? AuditLog.SUCCESS
                  : Errors.forCode(result.errorCode()).name());
          callback.run();
        });
  }

  private void createTopics(KafkaCall<CreateTopicsRequest> call) {
    CreateTopicsRequestData request = call.getRequest().data();
    var options = new Options(request.timeoutMs(), request.validateOnly());
    LeaderSuggester suggester =
        request.validateOnly()
            ? null
            : call.getConnection()
                .getState(
                    LeaderSuggester.class,
                    _ -> operations.admin().createLeaderSuggester(/* datacenter= */ ""));
    FanOut.<List<CreatableTopic>, CreatableTopicResult>collectValues(
        groupByName(request.topics(), CreatableTopic::name),
        (entries, done) -> {
          if (entries.size() > 1) {
            done.accept(describeOutcome(entries.getFirst().name(), DUPLICATE_NAME));
          } else {
            createTopic(entries.getFirst(), options, suggester, done);
          }
        },
        results -> {
          var response =
              new CreateTopicsResponseData()
                  .setTopics(
                      new CreatableTopicResultCollection(
                          results.size() + KeyedArrayCost.PRESIZE_MARGIN));
          response.topics().addAll(results);
          call.sendResponse(response);
        });
  }

  private void createTopic(
      CreatableTopic request,
      Options options,
      @Nullable LeaderSuggester suggester,
      Consumer<CreatableTopicResult> callback) {
    ApiError refusal = validateRequest(request);
    if (refusal.isFailure()) {
      callback.accept(describeOutcome(request.name(), refusal));
      return;
    }
    if (suggester == null) {
      submitCreation(planCreation(request), options, callback);
    } else {
      suggester.suggestLeaders(
          planCreation(request), creation -> submitCreation(creation, options, callback));
    }
  }

  private void submitCreation(
      CreateTopic creation, Options options, Consumer<CreatableTopicResult> callback) {
    Consumer<Result<OperationResult>> done =
        result -> callback.accept(describeCreation(creation, options, result));
    operations.executeOperation(
        Operation.newBuilder().setCreateTopic(creation).build(),
        options,
        options.validateOnly()
            ? Result.forwardFailure(
                done,
                _ ->
                    checkNameUnused(
                        creation.getName(),
                        Result.forwardFailure(
                            done,
                            unused ->
                                checkCaps(creation, check -> done.accept(check.map(_ -> unused))))))
            : done);
  }

  private static ApiError validateRequest(CreatableTopic request) {
    if (!request.assignments().isEmpty()) {
      return ASSIGNMENTS_REFUSED;
    }
    for (var config : request.configs()) {
      if (config.value() == null) {
        return new ApiError(Errors.INVALID_CONFIG, ConfigHandler.describeNullValue(config.name()));
      }
    }
    short factor = request.replicationFactor();
    if (factor != CreateTopicsRequest.NO_REPLICATION_FACTOR
        && (factor < 1 || factor > REPLICA_COUNT)) {
      return new ApiError(
          Errors.INVALID_REPLICATION_FACTOR,
          "replication factor %d must be -1 or in [1, %d]".formatted(factor, REPLICA_COUNT));
    }
    return request.numPartitions() == CreateTopicsRequest.NO_NUM_PARTITIONS
        ? ApiError.NONE
        : validatePartitionCount(request.numPartitions(), 1);
  }

  private static ApiError validatePartitionCount(int count, int minCount) {
    return count >= minCount && count <= OperationValidator.MAX_RANGE_COUNT
        ? ApiError.NONE
        : new ApiError(
            Errors.INVALID_PARTITIONS,
            "partition count %d must be in [%d, %d]"
                .formatted(count, minCount, OperationValidator.MAX_RANGE_COUNT));
  }

  private CreateTopic planCreation(CreatableTopic request) {
    AdapterContext context = operations.context();
    int rangeCount =
        request.numPartitions() > 0
            ? request.numPartitions()
            : context.getSettings().getValue(KafkaSettings.DEFAULT_PARTITION_COUNT);
    TopicId topicId =
        TopicId.generate(request.name(), context.getEnvironment().random())
            .balanceLoops(rangeCount);
    var creation =
        CreateTopic.newBuilder()
            .setName(request.name())
            .setTopicId(topicId.toKey())
            .setRangeCount(rangeCount);
    request
        .configs()
        .forEach(config ->
            creation.addConfigOverrides(ConfigHandler.createEntry(config.name(), config.value())));
    return creation.build();
  }

  private void checkCaps(CreateTopic creation, Consumer<Result<Empty>> callback) {
    new CapValidator(operations.context())
        .checkGrowth(creation.getName(), new TopicCap(1, creation.getRangeCount()), callback);
  }

  private void checkNameUnused(String name, Consumer<Result<OperationResult>> callback) {
    operations
        .directory()
        .lookUpTopic(
            TopicSelector.ofName(name),
            lookup ->
                callback.accept(
                    lookup.hasErrorCode(ErrorCode.UNKNOWN_TOPIC)
                        ? Result.ofValue(OperationResult.getDefaultInstance())
                        : lookup.flatMap(_ ->
                            Result.ofFailure(
                                ErrorCode.TOPIC_EXISTS,
                                "topic " + Failures.quoteText(name) + " already exists"))));
  }

  private CreatableTopicResult describeCreation(
      CreateTopic creation, Options options, Result<OperationResult> result) {
    CreatableTopicResult response =
        describeOutcome(
            creation.getName(), options.toError(result, TopicSelector.ofName(creation.getName())));
    if (result.isSuccess()) {
      TopicInfo topic = result.getValue().getTopic();
      response
          .setTopicId(TopicUuids.toUuid(topic.getTopicId()))
          .setNumPartitions(creation.getRangeCount())
          .setReplicationFactor(REPLICA_COUNT);
      // The result has no topic after a validation, and no routes if the topic is already deleted.
      List<ConfigEntry> overrides =
          topic.getRoutesCount() > 0
              ? topic.getConfigOverridesList()
              : ConfigEntries.addDefaults(
                  creation.getConfigOverridesList(),
                  operations.context().getMembership().getClusterSettings().topicDefaults());
      for (DescribeConfigsResourceResult config : ConfigHandler.describeTopicConfig(overrides)) {
        response
            .configs()
            .add(
                new CreatableTopicConfigs()
                    .setName(config.name())
                    .setValue(config.value())
                    .setConfigSource(config.configSource()));
      }
    }
    return response;
  }

  private static CreatableTopicResult describeOutcome(String name, ApiError error) {
    return new CreatableTopicResult()
        .setName(name)
        .setErrorCode(error.error().code())
        .setErrorMessage(error.message());
  }

  private void createPartitions(KafkaCall<CreatePartitionsRequest> call) {
    CreatePartitionsRequestData request = call.getRequest().data();
    var options = new Options(request.timeoutMs(), request.validateOnly());
    FanOut.<List<CreatePartitionsTopic>, CreatePartitionsTopicResult>collectValues(
        groupByName(request.topics(), CreatePartitionsTopic::name),
        (entries, done) -> {
          CreatePartitionsTopic topic = entries.getFirst();
          Consumer<ApiError> respond =
              error ->
                  done.accept(
                      new CreatePartitionsTopicResult()
                          .setName(topic.name())
                          .setErrorCode(error.error().code())
                          .setErrorMessage(error.message()));
          if (entries.size() > 1) {
            respond.accept(DUPLICATE_NAME);
          } else {
            operations.alterTopic(
                topic.name(), info -> planExpansion(topic, info), options, respond);
          }
        },
        results -> call.sendResponse(new CreatePartitionsResponseData().setResults(results)));
  }

  private static <T> List<List<T>> groupByName(Collection<T> entries, Function<T, String> getName) {
    return List.copyOf(
        entries.stream()
            .collect(Collectors.groupingBy(getName, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  private static AlterTopic.Builder planExpansion(CreatePartitionsTopic request, TopicInfo topic) {
    boolean hasAssignments = request.assignments() != null && !request.assignments().isEmpty();
    ApiError refusal =
        hasAssignments
            ? ASSIGNMENTS_REFUSED
            : validatePartitionCount(request.count(), topic.getRoutesCount() + 1);
    if (refusal.isFailure()) {
      throw refusal.exception();
    }
    return AlterTopic.newBuilder().setRangeCount(request.count()).setRequiresNewRanges(true);
  }
}
