package io.seglog.kafka.metadata;

import io.seglog.kafka.connection.ClientProfile;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.kafka.connection.KafkaConnection;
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

    /** KafkaJS discards a response that has any error, including its healthy topics. */
    ROUTES_ONLY;

    void setPartitionError(MetadataResponsePartition partition) {
      if (this == ERROR_AND_MARKED_ROUTES && partition.errorCode() == Errors.NONE.code()) {
        partition.setErrorCode(Errors.REPLICA_NOT_AVAILABLE.code());
      }
    }
  }

  Format selectFormat(MetadataRequest request, int topicCount) {
    ClientProfile profile = connection.getProfile();
    if (profile.prefersErrorOfRepeatedTopic()) {
      return Format.ERROR_AND_ROUTES;
    }
    return profile.readsOneEntryOfRepeatedTopic()
        ? selectSingleEntryFormat(request, topicCount)
        : selectGenericFormat(request, topicCount);
  }

  /** Returns whether {@code call} only fills the cache of a new client. */
  boolean isDiscardedListing(KafkaCall<MetadataRequest> call) {
    return connection.getProfile().discardsFirstListing()
        && call.getHeader().correlationId() == firstCorrelationId;
  }

  /**
   * Returns whether a listing of all topics may be for a pattern subscription, which drops a topic
   * without partitions. KafkaJS matches its pattern only once.
   */
  boolean needsRoutesInListing(KafkaCall<MetadataRequest> call) {
    ClientProfile profile = connection.getProfile();
    if (ListingDetail.selectDetail(call) != ListingDetail.ALL_LEADERS || isDiscardedListing(call)) {
      return false;
    }
    return profile.prefersErrorOfRepeatedTopic()
        || profile.readsOneEntryOfRepeatedTopic()
        || call.getVersion() < ClientProfile.FIRST_AUTO_CREATION_VERSION
        || call.getRequest().allowAutoTopicCreation();
  }

  /** DescribeTopics, which rejects a repeated topic, never permits creation. */
  private Format selectSingleEntryFormat(MetadataRequest request, int topicCount) {
    boolean hasProduced = connection.hasUsedApi(ApiKeys.PRODUCE);
    boolean allowsCreation =
        request.version() >= ClientProfile.FIRST_AUTO_CREATION_VERSION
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
  private Format selectGenericFormat(MetadataRequest request, int topicCount) {
    if (request.version() < ClientProfile.FIRST_AUTO_CREATION_VERSION) {
      return Format.ERROR_AND_MARKED_ROUTES;
    }
    if (request.allowAutoTopicCreation()) {
      // KafkaJS reports success for a send to a partition that outdated routes lack, so a request
      // without another topic keeps its error.
      return topicCount > 1 ? Format.ROUTES_ONLY : Format.ERROR_AND_MARKED_ROUTES;
    }
    return topicCount > 1 && isRoutingConnection()
        ? Format.ERROR_AND_MARKED_ROUTES
        : Format.ERROR_ONLY;
  }

  private boolean isRoutingConnection() {
    return firstRequestNamedTopics || connection.hasUsedApi(ApiKeys.FIND_COORDINATOR);
  }
}
