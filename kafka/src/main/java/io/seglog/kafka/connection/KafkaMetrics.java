package io.seglog.kafka.connection;

import io.seglog.runtime.metrics.Metrics;
import io.seglog.runtime.metrics.RequestMetrics;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;

/** Counts the requests of one loop, and the error codes in their responses. */
public final class KafkaMetrics {
  /** The getters of a generated message that return an error code or can contain one. */
  private static final ClassValue<List<Method>> ERROR_GETTERS =
      new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> messageClass) {
          return Arrays.stream(messageClass.getMethods())
              .filter(KafkaMetrics::isErrorGetter)
              .toList();
        }
      };

  private final RequestMetrics requests;
  private final Map<ApiKeys, LongAdder> requestCountsByApi = new EnumMap<>(ApiKeys.class);

  public KafkaMetrics(Metrics metrics) {
    requests = new RequestMetrics(metrics, "kafka");
  }

  public RequestMetrics getRequests() {
    return requests;
  }

  private void countError(ApiKeys api, short errorCode) {
    if (errorCode != Errors.NONE.code()) {
      requests.countError(api.name, Errors.forCode(errorCode).name());
    }
  }

  void countRequest(ApiKeys api) {
    LongAdder count = requestCountsByApi.get(api);
    if (count == null) {
      count = requests.getRequestCounter(api.name);
      requestCountsByApi.put(api, count);
    }
    count.increment();
  }

  /** Counts a request that ends with its connection, because no response can express its error. */
  void countDisconnect(ApiKeys api) {
    requests.countError(api.name, "DISCONNECTED");
  }

  /** The two frequent APIs avoid reflection. */
  public void countErrors(ApiKeys api, ApiMessage response) {
    switch (response) {
      case ProduceResponseData produce -> {
        for (ProduceResponseData.TopicProduceResponse topic : produce.responses()) {
          for (var partition : topic.partitionResponses()) {
            countError(api, partition.errorCode());
          }
        }
      }
      case FetchResponseData fetch -> {
        countError(api, fetch.errorCode());
        for (FetchResponseData.FetchableTopicResponse topic : fetch.responses()) {
          for (FetchResponseData.PartitionData partition : topic.partitions()) {
            countError(api, partition.errorCode());
          }
        }
      }
      default -> countNestedErrors(api, response);
    }
  }

  /** Kafka's own {@code errorCounts} needs a response class for each API, built from its bytes. */
  private void countNestedErrors(ApiKeys api, Message message) {
    for (Method getter : ERROR_GETTERS.get(message.getClass())) {
      switch (callGetter(getter, message)) {
        case Short errorCode -> countError(api, errorCode);
        case Iterable<?> items -> {
          for (Object item : items) {
            if (!(item instanceof Message child)) {
              break;
            }
            countNestedErrors(api, child);
          }
        }
        case null, default -> {}
      }
    }
  }

  private static boolean isErrorGetter(Method method) {
    if (method.getParameterCount() > 0) {
      return false;
    }
    return method.getReturnType() == short.class
        ? method.getName().equals("errorCode") || method.getName().endsWith("ErrorCode")
        : Iterable.class.isAssignableFrom(method.getReturnType())
            && !method.getName().equals("unknownTaggedFields")
            && !method.getGenericReturnType().getTypeName().endsWith("<java.lang.Integer>");
  }

  private static Object callGetter(Method getter, Message message) {
    try {
      return getter.invoke(message);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call " + getter, e);
    }
  }
}
