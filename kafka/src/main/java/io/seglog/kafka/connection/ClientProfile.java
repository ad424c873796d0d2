package io.seglog.kafka.connection;

import static io.seglog.kafka.connection.ClientLibrary.JAVA;
import static io.seglog.kafka.connection.ClientLibrary.KAFKAJS_BOOTSTRAP;
import static io.seglog.kafka.connection.ClientLibrary.KAFKAJS_MEMBER;
import static io.seglog.kafka.connection.ClientLibrary.LIBRDKAFKA;
import static io.seglog.kafka.connection.ClientLibrary.SARAMA;
import static io.seglog.kafka.connection.ClientLibrary.UNNAMED;

import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * How the client library of one connection behaves, where libraries differ. It derives only from
 * the software name and the format of the requests, never from the client id. Immutable.
 */
public final class ClientProfile {
  /** The profile of a connection without an ApiVersions request. */
  public static final ClientProfile DEFAULT = new ClientProfile(UNNAMED, /* mayBeKafkaJs= */ true);

  /** The first Metadata version that can forbid the creation of topics. */
  public static final int FIRST_AUTO_CREATION_VERSION = 4;

  private static final int LAST_OLD_JAVA_PRODUCE_VERSION = 7;

  private static final String JAVA_ADMIN_CLIENT_ID_PREFIX = "adminclient-";

  private static final ClientProfile KAFKAJS_MEMBER_PROFILE =
      new ClientProfile(KAFKAJS_MEMBER, /* mayBeKafkaJs= */ true);

  private final ClientLibrary library;

  /** Whether the connection has sent no ApiVersions request, or one with the version of KafkaJS. */
  private final boolean mayBeKafkaJs;

  private ClientProfile(ClientLibrary library, boolean mayBeKafkaJs) {
    this.mayBeKafkaJs = mayBeKafkaJs;
    this.library = library;
  }

  public static ClientProfile fromHandshake(RequestHeader header, ApiVersionsRequestData request) {
    return new ClientProfile(
        ClientLibrary.identifyLibrary(header, request),
        header.apiVersion() == ClientLibrary.KAFKAJS_API_VERSIONS_VERSION);
  }

  /**
   * Returns the connection's profile from a request on. Only group behaviors can change.
   *
   * @param versionsByApi the versions of the connection's earlier requests
   */
  ClientProfile refineByRequest(RequestHeader header, Map<ApiKeys, Short> versionsByApi) {
    return usesGateway() && ClientLibrary.isKafkaJsMember(header, versionsByApi)
        ? KAFKAJS_MEMBER_PROFILE
        : this;
  }

  ClientLibrary getLibrary() {
    return library;
  }

  /**
   * Returns whether one broker serves all partitions and groups of the client, so that it sees no
   * leader change. KafkaJS omits from a retry the brokers that have answered the same send, and
   * rejoins its group when a leader moves. No request tells it from the other unnamed libraries.
   */
  public boolean usesGateway() {
    return library == UNNAMED || library == KAFKAJS_BOOTSTRAP || library == KAFKAJS_MEMBER;
  }

  /** Returns whether the library is known to recover from every retriable error without loss. */
  public boolean handlesAllRetries() {
    return library == JAVA || library == LIBRDKAFKA;
  }

  // Connections

  /** sarama 1.30 to 1.45 sends its first request without waiting for the ApiVersions response. */
  boolean awaitsApiVersions() {
    return library != SARAMA;
  }

  /** sarama drops an idle connection only after a reset. A fetch on a closed one costs it 2 s. */
  public boolean ignoresEndOfStream() {
    return library == SARAMA;
  }

  /**
   * Returns whether the client closes a connection when a request times out. With {@code
   * socket.max.fails} other than 1, librdkafka keeps it and ignores the late response.
   */
  public boolean disconnectsOnTimeout() {
    return library == JAVA;
  }

  /**
   * Returns whether the client has one admin request in flight, and repeats it after a disconnect
   * on a broker that it selects anew. librdkafka's admin client repeats nothing.
   */
  public boolean repeatsAdminRequests() {
    return library == JAVA;
  }

  /** Returns whether the client asks another broker for metadata while this one throttles it. */
  public boolean avoidsThrottlingBroker() {
    return library == JAVA;
  }

  /** Returns whether the client sends topic changes without waiting for its Metadata request. */
  public boolean sendsMetadataInBackground() {
    return library == LIBRDKAFKA;
  }

  // Produce

  /** Returns whether the broker keeps a heap copy of each batch of {@code request} to retry it. */
  public boolean needsBrokerRetries(ProduceRequest request) {
    return request.acks() == 0 || usesGateway();
  }

  /**
   * Returns false if KafkaJS cannot have sent a batch of {@code request}. It writes 0 as a batch's
   * leader epoch, and Java -1. Only kafka-python 2.2 has the same requests. Like KafkaJS, that has
   * one batch of a partition in flight.
   */
  public boolean mayBeKafkaJs(ProduceRequest request, int batchLeaderEpoch) {
    return mayBeKafkaJs
        && request.version() == ClientLibrary.KAFKAJS_PRODUCE_VERSION
        && batchLeaderEpoch == 0;
  }

  /**
   * Returns false if Java before 2.4 cannot have sent a batch of {@code request}. That is the only
   * gateway client with batches of one partition in flight to two brokers. aiokafka also writes -1
   * as the leader epoch, and retries an idempotent batch without a limit.
   */
  public boolean mayBeOldJava(ProduceRequest request, int batchLeaderEpoch) {
    return usesGateway()
        && request.version() <= LAST_OLD_JAVA_PRODUCE_VERSION
        && request.acks() != 0
        && batchLeaderEpoch == -1;
  }

  /** kafka-python discards a response that it reads together with the end of the stream. */
  public boolean mayDiscardLastResponse() {
    return usesGateway();
  }

  /** KafkaJS reconnects to a broker without a metadata refresh until that refuses connections. */
  public boolean mayReconnectUntilRefused() {
    return usesGateway();
  }

  /**
   * Java sends new batches to a new leader while older ones are in flight to the previous one, but
   * resends a batch only once that is its oldest. The others drain the partition first.
   */
  public boolean resendsOnlyOldestBatch() {
    return library == JAVA;
  }

  /** Returns whether OUT_OF_ORDER_SEQUENCE_NUMBER for its oldest batch is fatal to the producer. */
  public boolean failsOnSequenceError() {
    return library == LIBRDKAFKA;
  }

  /** Returns whether NOT_LEADER_OR_FOLLOWER does not count against {@code retries}. */
  public boolean retriesNotLeaderWithoutLimit() {
    return library == LIBRDKAFKA;
  }

  /** Returns whether the producer skips its backoff if a leader hint raises the leader epoch. */
  public boolean skipsBackoffOnHigherEpoch() {
    return library == JAVA;
  }

  // Transactions

  /**
   * KafkaJS repeats no AddOffsetsToTxn, TxnOffsetCommit or EndTxn, and then stays unusable. This
   * must be false for a client that repeats EndTxn, whose late copy could then end its next
   * transaction. Java 2.0 to 2.3 has the same versions, but starts every connection with
   * ApiVersions.
   */
  public boolean failsOnRetriableTransactionError(ApiKeys api, short requestVersion) {
    // kafka-python 2.3 repeats the others, but survives no error of TxnOffsetCommit.
    return (api == ApiKeys.TXN_OFFSET_COMMIT || isKafkaJsTransactionVersion(requestVersion))
        && (equals(DEFAULT) || library == KAFKAJS_BOOTSTRAP || library == KAFKAJS_MEMBER);
  }

  public static boolean isKafkaJsTransactionVersion(short requestVersion) {
    return requestVersion == ClientLibrary.KAFKAJS_TRANSACTION_VERSION;
  }

  /** KafkaJS, and Java before 2.0.1 (KAFKA-9656), retry no COORDINATOR_LOAD_IN_PROGRESS there. */
  public boolean mayFailOnLoadingOffsetCoordinator(short txnOffsetCommitVersion) {
    return txnOffsetCommitVersion <= 1 && usesGateway();
  }

  // Fetch

  /** Returns whether a consumer at a preferred replica returns to the leader after an error. */
  public boolean leavesPreferredReplicaOnError() {
    return library == JAVA;
  }

  /** Redirected librdkafka takes the leader for a follower, and ignores its OFFSET_OUT_OF_RANGE. */
  public boolean ignoresOutOfRangeAfterRedirect() {
    return library == LIBRDKAFKA;
  }

  /** sarama sleeps for 2 s after any Fetch error, but follows a preferred replica at once. */
  public boolean pausesAfterFetchError() {
    return library == SARAMA;
  }

  // Metadata

  /** Returns whether a lookup reports the error of a topic that also has an entry with routes. */
  public boolean prefersErrorOfRepeatedTopic() {
    return library == JAVA;
  }

  /** Returns whether a lookup reads one entry of a repeated topic, or rejects the response. */
  public boolean readsOneEntryOfRepeatedTopic() {
    return library == LIBRDKAFKA;
  }

  /**
   * Java's consumer cannot read the error of a topic id. It takes an empty name as the topic's, and
   * never updates its metadata again after a null one.
   */
  public boolean failsOnUnnamedTopicEntry() {
    return library == JAVA;
  }

  /** Returns whether a pattern subscription takes a listed topic without partitions as deleted. */
  public boolean dropsTopicWithoutPartitions() {
    return library == JAVA;
  }

  /**
   * Returns whether the connection's first listing of all topics only fills the client's cache.
   * KafkaJS sends a second request before it gives a listing to its caller or matches a pattern.
   */
  public boolean discardsFirstListing() {
    return library == KAFKAJS_BOOTSTRAP;
  }

  /**
   * Returns whether a listing of all topics cannot be for a pattern subscription. librdkafka never
   * allows the creation of topics in those. The answer only selects what an oversized listing
   * omits.
   */
  public boolean isAdminListing(RequestHeader header, MetadataRequest request) {
    return library == JAVA
        ? header.clientId().startsWith(JAVA_ADMIN_CLIENT_ID_PREFIX)
        : library == LIBRDKAFKA
            && request.version() >= FIRST_AUTO_CREATION_VERSION
            && request.allowAutoTopicCreation();
  }

  // Groups

  /**
   * Returns whether FindCoordinator names the gateway. KafkaJS then fetches a group's offsets and
   * resolves the missing ones on one connection, and sees no coordinator fail. The libraries with
   * an older request version would gain nothing from the extra hop.
   */
  public boolean usesGatewayAsCoordinator(short findCoordinatorVersion) {
    return usesGateway()
        && findCoordinatorVersion >= ClientLibrary.KAFKAJS_FIND_COORDINATOR_VERSION;
  }

  /**
   * Returns whether the member lists a partition's end on this connection only if OffsetFetch has
   * returned no offset and its policy is {@code latest}, and starts at the result. sarama lists
   * both ends under either policy, and the others list on a connection that names no group.
   */
  public boolean listsEndOnlyToReset() {
    return library == KAFKAJS_MEMBER;
  }

  /** KafkaJS keeps its coordinator until it joins again, which NOT_COORDINATOR makes it do. */
  public boolean findsCoordinatorOnlyToJoin() {
    return library == KAFKAJS_MEMBER;
  }

  /** Returns whether OffsetFetch can fail for single partitions without failing the others. */
  public boolean retriesOffsetFetchByPartition() {
    return library == LIBRDKAFKA;
  }

  /** A fenced KIP-848 member of Java commits with its member id, but without an epoch. */
  public boolean commitsAsFencedMember() {
    return library == JAVA;
  }

  /** Returns whether a disconnect makes a member refresh its metadata, and repeat its request. */
  public boolean refreshesMetadataOnDisconnect() {
    return library == JAVA;
  }

  /** Returns whether a group's leader refreshes the metadata of absent topics for a rebalance. */
  public boolean findsTopicsInRebalance() {
    return library == LIBRDKAFKA;
  }

  /** aiokafka keeps its metadata for 5 minutes, also in a rebalance, unless a connection closes. */
  public boolean mayKeepMetadataUntilDisconnect() {
    return !handlesAllRetries() && library != SARAMA;
  }
}
