package io.seglog.kafka.connection;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/** The APIs that one loop serves. It answers ApiVersions with the registered versions. */
public final class ApiRegistry {
  private record Feature(String name, int minLevel, int level) {}

  private static final List<Feature> FEATURES =
      List.of(
          // KIP-890: each transaction has its own epoch, and needs no AddPartitionsToTxn.
          new Feature("transaction.version", 1, 2),
          // KIP-848: the consumer group protocol.
          new Feature("group.version", 1, 1),
          // Tools derive the release from it. Kafka 4.0 is the first with the other two features.
          new Feature("metadata.version", 25, 25));

  private record Api<R extends AbstractRequest>(
      int maxVersion, Class<R> requestClass, Consumer<KafkaCall<R>> handler) {
    void dispatchCall(KafkaCall<?> call) {
      handler.accept(call.castRequest(requestClass));
    }
  }

  private final Map<ApiKeys, Api<?>> apisByKey = new EnumMap<>(ApiKeys.class);

  /** The body of each version's ApiVersions response, which every new connection requests. */
  private final Map<Short, ByteBuffer> listingsByVersion = new HashMap<>();

  /** Creates a copy, in which registrations may be replaced. */
  public ApiRegistry(ApiRegistry original) {
    apisByKey.putAll(original.apisByKey);
  }

  public ApiRegistry() {
    registerApi(ApiKeys.API_VERSIONS, 4, ApiVersionsRequest.class, this::negotiateVersions);
  }

  /**
   * Serves {@code key} from the oldest version that the codec knows to {@code maxVersion}. {@code
   * handler} runs on the connection's loop, and must complete each call there exactly once.
   */
  public <R extends AbstractRequest> void registerApi(
      ApiKeys key, int maxVersion, Class<R> requestClass, Consumer<KafkaCall<R>> handler) {
    apisByKey.put(key, new Api<>(maxVersion, requestClass, handler));
    listingsByVersion.clear();
  }

  boolean isSupported(ApiKeys key, short version) {
    Api<?> api = apisByKey.get(key);
    return api != null && version >= getMinVersion(key) && version <= api.maxVersion();
  }

  void dispatchCall(KafkaCall<?> call) {
    requireNonNull(apisByKey.get(call.getHeader().apiKey())).dispatchCall(call);
  }

  /**
   * Lists only ApiVersions itself (KIP-511). Given all APIs, franz-go would not repeat its request,
   * so the connection would lack the client's software name, and the client the features.
   */
  ApiVersionsResponseData createVersionRefusal() {
    ApiVersionsResponseData response = listVersions(Errors.UNSUPPORTED_VERSION);
    response.apiKeys().removeIf(api -> api.apiKey() != ApiKeys.API_VERSIONS.id);
    return response;
  }

  private ApiVersionsResponseData listVersions(Errors error) {
    var response = new ApiVersionsResponseData().setErrorCode(error.code());
    response.setFinalizedFeaturesEpoch(1);
    for (Feature feature : FEATURES) {
      response
          .supportedFeatures()
          .add(
              new ApiVersionsResponseData.SupportedFeatureKey()
                  .setName(feature.name())
                  .setMinVersion((short) feature.minLevel())
                  .setMaxVersion((short) feature.level()));
      response
          .finalizedFeatures()
          .add(
              new ApiVersionsResponseData.FinalizedFeatureKey()
                  .setName(feature.name())
                  .setMinVersionLevel((short) feature.level())
                  .setMaxVersionLevel((short) feature.level()));
    }
    apisByKey.forEach((key, api) -> {
      // librdkafka disables gzip, snappy and lz4 unless Produce is advertised from version 0.
      short minVersion = key == ApiKeys.PRODUCE ? 0 : getMinVersion(key);
      response
          .apiKeys()
          .add(
              new ApiVersionsResponseData.ApiVersion()
                  .setApiKey(key.id)
                  .setMinVersion(minVersion)
                  .setMaxVersion((short) api.maxVersion()));
    });
    return response;
  }

  private static short getMinVersion(ApiKeys key) {
    return key == ApiKeys.OFFSET_COMMIT ? LegacyOffsetCommit.VERSION : key.oldestVersion();
  }

  private void negotiateVersions(KafkaCall<ApiVersionsRequest> call) {
    call.getConnection()
        .setProfile(ClientProfile.fromHandshake(call.getHeader(), call.getRequest().data()));
    if (!call.getRequest().isValid()) {
      call.sendResponse(listVersions(Errors.INVALID_REQUEST));
      return;
    }
    ByteBuffer body =
        listingsByVersion.computeIfAbsent(
            call.getVersion(),
            version ->
                MessageUtil.toByteBufferAccessor(listVersions(Errors.NONE), version).buffer());
    // In every version, the header of this response is only the correlation id.
    call.sendFrame(
        call.getConnection()
            .allocateFrame(Integer.BYTES + body.remaining())
            .writeInt(call.getHeader().correlationId())
            .writeBytes(body.duplicate()));
  }
}
