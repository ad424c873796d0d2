package io.seglog.kafka.connection;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/** The APIs that one loop serves. It answers ApiVersions with the registered versions. */
public final class ApiRegistry {
  private static final String TRANSACTION_FEATURE = "transaction.version";

  /** KIP-890: each transaction has its own epoch, and needs no AddPartitionsToTxn. */
  private static final short TRANSACTION_VERSION = 2;

  private record Api<R extends AbstractRequest>(
      int maxVersion, Class<R> requestClass, Consumer<KafkaCall<R>> handler) {
    void dispatchCall(KafkaCall<?> call) {
      handler.accept(call.castRequest(requestClass));
    }
  }

  private final Map<ApiKeys, Api<?>> apisByKey = new EnumMap<>(ApiKeys.class);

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
  }

  boolean isSupported(ApiKeys key, short version) {
    Api<?> api = apisByKey.get(key);
    return api != null && version >= getMinVersion(key) && version <= api.maxVersion();
  }

  void dispatchCall(KafkaCall<?> call) {
    requireNonNull(apisByKey.get(call.getHeader().apiKey())).dispatchCall(call);
  }

  ApiVersionsResponseData listVersions(Errors error) {
    var response = new ApiVersionsResponseData().setErrorCode(error.code());
    response
        .supportedFeatures()
        .add(
            new ApiVersionsResponseData.SupportedFeatureKey()
                .setName(TRANSACTION_FEATURE)
                .setMinVersion((short) 1)
                .setMaxVersion(TRANSACTION_VERSION));
    response
        .setFinalizedFeaturesEpoch(1)
        .finalizedFeatures()
        .add(
            new ApiVersionsResponseData.FinalizedFeatureKey()
                .setName(TRANSACTION_FEATURE)
                .setMinVersionLevel(TRANSACTION_VERSION)
                .setMaxVersionLevel(TRANSACTION_VERSION));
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
    call.sendResponse(
        listVersions(call.getRequest().isValid() ? Errors.NONE : Errors.INVALID_REQUEST));
  }
}
