package io.seglog.kafka.access;

import static org.apache.kafka.common.quota.ClientQuotaEntity.CLIENT_ID;
import static org.apache.kafka.common.quota.ClientQuotaEntity.IP;
import static org.apache.kafka.common.quota.ClientQuotaEntity.USER;

import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.protocol.Failures;
import io.seglog.protocol.message.AccessChange;
import io.seglog.protocol.message.AccessDocument;
import io.seglog.protocol.message.AccessLimit;
import io.seglog.security.policy.AccessChanges;
import io.seglog.security.policy.AccessRules;
import io.seglog.security.policy.Quota;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData.ComponentData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AlterClientQuotasRequest;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;

/**
 * DescribeClientQuotas and AlterClientQuotas. An entity is a map from its types to their names, in
 * which the wildcard stands for Kafka's default.
 */
record ClientQuotaHandler(AccessApis access) {
  private static final String DEFAULT_NAME = AccessRules.WILDCARD;
  private static final Map<String, String> KAFKA_KEYS_BY_KEY =
      new TreeMap<>(
          Map.of(
              Quota.WRITE_RATE,
              "producer_byte_rate",
              Quota.READ_RATE,
              "consumer_byte_rate",
              Quota.CONNECTIONS,
              Quota.CONNECTIONS,
              Quota.CREATE_RATE,
              Quota.CREATE_RATE));

  /** These are never stored, so their removal changes nothing. */
  private static final List<String> UNSUPPORTED_KAFKA_KEYS =
      List.of("request_percentage", "controller_mutation_rate");

  void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.DESCRIBE_CLIENT_QUOTAS, 1, DescribeClientQuotasRequest.class, this::describeQuotas);
    registry.registerApi(
        ApiKeys.ALTER_CLIENT_QUOTAS, 1, AlterClientQuotasRequest.class, this::alterQuotas);
  }

  private void describeQuotas(KafkaCall<DescribeClientQuotasRequest> call) {
    DescribeClientQuotasRequestData filter = call.getRequest().data();
    var types = new HashSet<String>();
    for (ComponentData component : filter.components()) {
      boolean isExact = component.matchType() == DescribeClientQuotasRequest.MATCH_TYPE_EXACT;
      if (!List.of(USER, CLIENT_ID, IP).contains(component.entityType())
          || !types.add(component.entityType())
          || component.matchType() < 0
          || component.matchType() > DescribeClientQuotasRequest.MATCH_TYPE_SPECIFIED
          || isExact == (component.match() == null)) {
        call.sendError(
            new InvalidRequestException(
                "the filter on entity type %s is unknown, repeated, or has an invalid match"
                    .formatted(Failures.quoteText(component.entityType()))));
        return;
      }
    }
    access.readDocuments(
        call, "", documents -> call.sendResponse(createDescription(filter, documents)));
  }

  private static DescribeClientQuotasResponseData createDescription(
      DescribeClientQuotasRequestData filter, List<AccessDocument> documents) {
    var limitsByEntity = new LinkedHashMap<Map<String, String>, Map<String, Long>>();
    for (AccessDocument document : documents) {
      for (AccessLimit limit : document.getLimitsList()) {
        var entity = new TreeMap<String, String>();
        if (!document.getName().startsWith(AccessChanges.CLIENT_PREFIX)) {
          entity.put(USER, document.getName());
        }
        if (!limit.getClientId().isEmpty()) {
          entity.put(CLIENT_ID, limit.getClientId());
        }
        if (matchesFilter(filter, entity)) {
          // A stored limit precedes that of the file, which it overrides.
          limitsByEntity
              .computeIfAbsent(entity, _ -> new TreeMap<>())
              .putIfAbsent(KAFKA_KEYS_BY_KEY.get(limit.getKey()), limit.getValue());
        }
      }
    }
    var response = new DescribeClientQuotasResponseData().setErrorMessage(null);
    limitsByEntity.forEach((entity, limits) -> {
      var entry = new DescribeClientQuotasResponseData.EntryData();
      entity.forEach((type, name) ->
          entry
              .entity()
              .add(
                  new DescribeClientQuotasResponseData.EntityData()
                      .setEntityType(type)
                      .setEntityName(name.equals(DEFAULT_NAME) ? null : name)));
      limits.forEach((key, value) ->
          entry
              .values()
              .add(
                  new DescribeClientQuotasResponseData.ValueData()
                      .setKey(key)
                      .setValue(value.doubleValue())));
      response.entries().add(entry);
    });
    return response;
  }

  private static boolean matchesFilter(
      DescribeClientQuotasRequestData filter, Map<String, String> entity) {
    for (ComponentData component : filter.components()) {
      String name = entity.get(component.entityType());
      if (name == null
          || !switch (component.matchType()) {
            case DescribeClientQuotasRequest.MATCH_TYPE_EXACT ->
                name.equals(component.match()) && !name.equals(DEFAULT_NAME);
            case DescribeClientQuotasRequest.MATCH_TYPE_DEFAULT -> name.equals(DEFAULT_NAME);
            default -> true;
          }) {
        return false;
      }
    }
    return !filter.strict() || entity.size() == filter.components().size();
  }

  private void alterQuotas(KafkaCall<AlterClientQuotasRequest> call) {
    AlterClientQuotasRequestData request = call.getRequest().data();
    access.applyChanges(
        call,
        request.entries(),
        ClientQuotaHandler::createChange,
        request.validateOnly(),
        outcomes -> {
          var response = new AlterClientQuotasResponseData();
          for (int index = 0; index < outcomes.size(); index++) {
            response
                .entries()
                .add(
                    new AlterClientQuotasResponseData.EntryData()
                        .setErrorCode(outcomes.get(index).getErrorCode())
                        .setErrorMessage(outcomes.get(index).getMessage())
                        .setEntity(
                            request.entries().get(index).entity().stream()
                                .map(part ->
                                    new AlterClientQuotasResponseData.EntityData()
                                        .setEntityType(part.entityType())
                                        .setEntityName(part.entityName()))
                                .toList()));
          }
          call.sendResponse(response);
        });
  }

  private static AccessChange createChange(AlterClientQuotasRequestData.EntryData entry) {
    Map<String, String> entity = parseEntity(entry.entity());
    String clientId = entity.getOrDefault(CLIENT_ID, "");
    var change =
        AccessChange.newBuilder()
            .setName(entity.getOrDefault(USER, AccessChanges.CLIENT_PREFIX + clientId));
    var keys = new HashSet<String>();
    for (AlterClientQuotasRequestData.OpData operation : entry.ops()) {
      if (operation.remove() && UNSUPPORTED_KAFKA_KEYS.contains(operation.key())) {
        continue;
      }
      var limit = AccessLimit.newBuilder().setClientId(clientId).setKey(parseKey(operation.key()));
      if (!keys.add(operation.key())) {
        throw new InvalidRequestException("quota " + operation.key() + " is changed twice");
      } else if (operation.remove()) {
        change.addRemovedLimits(limit);
      } else if (operation.value() % 1 == 0) {
        change.addAddedLimits(limit.setValue((long) operation.value()));
      } else {
        throw new InvalidRequestException(
            "quota %s=%s must be a whole number".formatted(operation.key(), operation.value()));
      }
    }
    return change.build();
  }

  private static Map<String, String> parseEntity(
      List<AlterClientQuotasRequestData.EntityData> parts) {
    var entity = new HashMap<String, String>();
    for (AlterClientQuotasRequestData.EntityData part : parts) {
      String type = part.entityType();
      String name = part.entityName();
      if (!List.of(USER, CLIENT_ID).contains(type)
          || entity.put(type, name == null ? DEFAULT_NAME : name) != null) {
        throw new InvalidRequestException(
            "entity type %s is repeated, or is neither user nor client-id"
                .formatted(Failures.quoteText(type)));
      }
      if (name != null
          && (name.isEmpty()
              || name.equals(DEFAULT_NAME)
              || (type.equals(USER) && name.startsWith(AccessChanges.CLIENT_PREFIX)))) {
        throw new InvalidRequestException(
            "%s is not a valid name of a %s".formatted(Failures.quoteText(name), type));
      }
    }
    if (entity.isEmpty()) {
      throw new InvalidRequestException("the entity must name a user, a client-id or both");
    }
    return entity;
  }

  private static String parseKey(String kafkaKey) {
    return KAFKA_KEYS_BY_KEY.entrySet().stream()
        .filter(entry -> entry.getValue().equals(kafkaKey))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElseThrow(() ->
            new InvalidRequestException(
                "quota %s would have no effect; the supported quotas are %s"
                    .formatted(Failures.quoteText(kafkaKey), KAFKA_KEYS_BY_KEY.values())));
  }
}
