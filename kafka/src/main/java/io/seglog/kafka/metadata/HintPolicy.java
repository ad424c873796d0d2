package io.seglog.kafka.metadata;

import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;

/**
 * Decides whether a request may get route hints. The Java client's lookups report the error of a
 * topic that has two entries, but librdkafka's do not. Those either name one topic, or come from an
 * admin client, which neither asks for a coordinator nor names topics as soon as it connects.
 */
record HintPolicy(
    KafkaConnection connection, int firstCorrelationId, boolean firstRequestNamedTopics) {
  /** From librdkafka 2.11. Before 2.10, an entry with an error removes the cached routes. */
  private static final int FIRST_ROUTE_RETAINING_VERSION = 13;

  private static final int KAFKAJS_VERSION = 6;

  /** Identifies a connection's first request that is not for all topics. */
  private record FirstNamedRequest(int correlationId) {}

  /** The entries of an unavailable topic whose last routes are known. */
  enum Format {
    ERROR_ONLY,
    ERROR_AND_ROUTES,

    /**
     * Each partition also has {@code REPLICA_NOT_AVAILABLE}, which routing caches ignore. A lookup
     * thus gets an error whichever entry it keeps.
     */
    ERROR_AND_MARKED_ROUTES,

    /** A lookup gets the error whether it reads the first entry or the last. */
    ROUTES_BETWEEN_ERRORS,

    /**
     * KafkaJS discards a response that has any error, including its healthy topics. A partition
     * without a leader therefore has only the leader id -1.
     */
    ROUTES_ONLY,

    /**
     * {@link #ROUTES_ONLY} if each partition has a leader, else {@link #ERROR_AND_MARKED_ROUTES}. A
     * KafkaJS consumer does not refresh its metadata for the leader id -1, so it would not read
     * that partition for up to 5 minutes after the outage.
     */
    ROUTES_ONLY_IF_COMPLETE;

    Format resolveFormat(BooleanSupplier hasAllLeaders) {
      if (this != ROUTES_ONLY_IF_COMPLETE) {
        return this;
      }
      return hasAllLeaders.getAsBoolean() ? ROUTES_ONLY : ERROR_AND_MARKED_ROUTES;
    }

    void setPartitionError(MetadataResponsePartition partition) {
      if (this == ROUTES_ONLY) {
        partition.setErrorCode(Errors.NONE.code());
      } else if (this == ERROR_AND_MARKED_ROUTES && partition.errorCode() == Errors.NONE.code()) {
        partition.setErrorCode(Errors.REPLICA_NOT_AVAILABLE.code());
      }
    }
  }

  Format selectFormat(KafkaCall<MetadataRequest> call, int topicCount) {
    return switch (connection.getClientLibrary()) {
      case JAVA -> Format.ERROR_AND_ROUTES;
      case LIBRDKAFKA -> selectLibrdkafkaFormat(call.getRequest(), topicCount);
      case SARAMA, OTHER -> selectGenericFormat(call, topicCount);
    };
  }

  /**
   * Returns whether {@code call} only fills the cache of a new KafkaJS client. Before that client
   * gives a listing to its caller or matches a pattern, it sends a second request.
   */
  boolean isKafkaJsBootstrapRequest(KafkaCall<MetadataRequest> call) {
    return call.getVersion() == KAFKAJS_VERSION
        && connection.hasKafkaJsHandshake()
        && call.getHeader().correlationId() == firstCorrelationId;
  }

  /**
   * Returns whether {@code call} may precede the first send of a KafkaJS producer. A later refresh
   * can follow a failed send. It keeps its error, because the retry of that send can omit records.
   */
  private boolean isFirstKafkaJsRouteRequest(KafkaCall<MetadataRequest> call) {
    int correlationId = call.getHeader().correlationId();
    return call.getVersion() == KAFKAJS_VERSION
        && (connection.hasKafkaJsHandshake() || connection.hasUsedApi(ApiKeys.INIT_PRODUCER_ID))
        && !connection.hasUsedApi(ApiKeys.PRODUCE)
        && connection
                .getState(FirstNamedRequest.class, _ -> new FirstNamedRequest(correlationId))
                .correlationId()
            == correlationId;
  }

  /** DescribeTopics, which rejects a repeated topic, never permits creation. */
  private Format selectLibrdkafkaFormat(MetadataRequest request, int topicCount) {
    boolean hasProduced = connection.hasUsedApi(ApiKeys.PRODUCE);
    boolean allowsCreation =
        request.version() >= ListingDetail.FIRST_AUTO_CREATION_VERSION
            && request.allowAutoTopicCreation();
    if (!hasProduced && !allowsCreation && !isRoutingConnection()) {
      return Format.ERROR_ONLY;
    }
    if (topicCount > 1) {
      return Format.ERROR_AND_ROUTES;
    }
    if (request.version() >= FIRST_ROUTE_RETAINING_VERSION) {
      return Format.ROUTES_BETWEEN_ERRORS;
    }
    return hasProduced ? Format.ERROR_AND_MARKED_ROUTES : Format.ERROR_ONLY;
  }

  /** An admin client's lookup does not permit the creation of the topics that it names. */
  private Format selectGenericFormat(KafkaCall<MetadataRequest> call, int topicCount) {
    MetadataRequest request = call.getRequest();
    if (request.version() < ListingDetail.FIRST_AUTO_CREATION_VERSION) {
      return Format.ERROR_AND_MARKED_ROUTES;
    }
    boolean isFirstKafkaJsRequest = isFirstKafkaJsRouteRequest(call);
    if (isFirstKafkaJsRequest && connection.hasUsedApi(ApiKeys.INIT_PRODUCER_ID)) {
      // A producer shares no connection with a consumer or an admin client.
      return Format.ROUTES_ONLY;
    }
    if (request.allowAutoTopicCreation()) {
      if (topicCount > 1) {
        return Format.ROUTES_ONLY;
      }
      return isFirstKafkaJsRequest
          ? Format.ROUTES_ONLY_IF_COMPLETE
          : Format.ERROR_AND_MARKED_ROUTES;
    }
    return topicCount > 1 && isRoutingConnection()
        ? Format.ERROR_AND_MARKED_ROUTES
        : Format.ERROR_ONLY;
  }

  private boolean isRoutingConnection() {
    return firstRequestNamedTopics || connection.hasUsedApi(ApiKeys.FIND_COORDINATOR);
  }
}
