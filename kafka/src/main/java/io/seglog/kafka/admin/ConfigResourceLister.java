package io.seglog.kafka.admin;

import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.metadata.admin.Listing;
import io.seglog.metadata.admin.ShardMonitor;
import io.seglog.protocol.message.TopicSummary;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ListConfigResourcesResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListConfigResourcesRequest;

/** Serves ListConfigResources. No group and no metrics subscription has a config. */
public record ConfigResourceLister(AdminOperations operations) {
  private static final int PAGE_TOPIC_COUNT = 5000;

  /** An entry without its name, which the heap and the encoded response each hold once. */
  private static final int HEAP_BYTES_PER_RESOURCE = 96;

  public void registerApis(ApiRegistry registry) {
    registry.registerApi(
        ApiKeys.LIST_CONFIG_RESOURCES, 1, ListConfigResourcesRequest.class, this::listResources);
  }

  private void listResources(KafkaCall<ListConfigResourcesRequest> call) {
    List<Byte> requestedIds = call.getRequest().data().resourceTypes();
    Set<ConfigResource.Type> types = EnumSet.noneOf(ConfigResource.Type.class);
    (requestedIds.isEmpty() ? call.getRequest().supportedResourceTypes() : requestedIds)
        .forEach(id -> types.add(ConfigResource.Type.forId(id)));
    if (types.contains(ConfigResource.Type.UNKNOWN)) {
      call.sendError(
          Errors.UNSUPPORTED_VERSION.exception("the request has an unknown resource type"));
      return;
    }
    var resources = new ArrayList<ListConfigResourcesResponseData.ConfigResource>();
    for (ConfigResource.Type type :
        List.of(ConfigResource.Type.BROKER, ConfigResource.Type.BROKER_LOGGER)) {
      operations.context().getMembership().listMembers().stream()
          .filter(member -> types.contains(type) && !member.isDead())
          .forEach(
              member -> resources.add(createResource(type, String.valueOf(member.getBrokerId()))));
    }
    if (types.contains(ConfigResource.Type.TOPIC)) {
      listTopics(call, "", resources);
    } else {
      call.sendResponse(new ListConfigResourcesResponseData().setConfigResources(resources));
    }
  }

  /** The response has no entry for an error, so an incomplete listing fails as a whole. */
  private void listTopics(
      KafkaCall<?> call,
      String afterName,
      List<ListConfigResourcesResponseData.ConfigResource> resources) {
    operations
        .admin()
        .listTopics(
            "",
            afterName,
            PAGE_TOPIC_COUNT,
            ShardMonitor.LOOKUP_TIMEOUT_NANOS,
            result -> {
              if (result.isFailure() || !result.getValue().unavailableShardIds().isEmpty()) {
                call.sendError(
                    Errors.LEADER_NOT_AVAILABLE.exception("a metadata shard is unavailable"));
              } else {
                addPage(call, result.getValue(), resources);
              }
            });
  }

  private void addPage(
      KafkaCall<?> call,
      Listing<TopicSummary> page,
      List<ListConfigResourcesResponseData.ConfigResource> resources) {
    long heapBytes =
        page.items().stream()
            .mapToLong(topic -> HEAP_BYTES_PER_RESOURCE + 2L * topic.getName().length())
            .sum();
    if (call.isAbandoned() || !call.getReservation().tryGrow(heapBytes)) {
      call.sendError(
          Errors.REQUEST_TIMED_OUT.exception("the topic names exceed request.memory.bytes"));
      return;
    }
    page.items()
        .forEach(
            topic -> resources.add(createResource(ConfigResource.Type.TOPIC, topic.getName())));
    if (page.hasMore()) {
      listTopics(call, page.items().getLast().getName(), resources);
    } else {
      call.sendResponse(new ListConfigResourcesResponseData().setConfigResources(resources));
    }
  }

  private static ListConfigResourcesResponseData.ConfigResource createResource(
      ConfigResource.Type type, String name) {
    return new ListConfigResourcesResponseData.ConfigResource()
        .setResourceType(type.id())
        .setResourceName(name);
  }
}
