package io.seglog.kafka.metadata;

import io.seglog.kafka.connection.KafkaCall;
import org.apache.kafka.common.requests.MetadataRequest;

/** What a listing of all topics omits if the cluster is too large for a full one. */
enum ListingDetail {
  /** Omits the replica lists. A pattern subscription matches only topics that have partitions. */
  ALL_LEADERS,

  /** Omits the partitions of most topics, and gives those a retriable error. */
  NAMES,

  /**
   * As {@link #NAMES}, if {@link #ALL_LEADERS} does not fit. A consumer throws its error for a
   * topic that matches its pattern, and would ignore a retriable one.
   */
  NAMES_WITH_FATAL_ERROR;

  /** Returns {@link #NAMES} only for a request that cannot come from a pattern subscription. */
  static ListingDetail selectDetail(KafkaCall<MetadataRequest> call) {
    boolean isAdminRequest =
        call.getConnection().getProfile().isAdminListing(call.getHeader(), call.getRequest());
    return isAdminRequest ? NAMES : ALL_LEADERS;
  }
}
