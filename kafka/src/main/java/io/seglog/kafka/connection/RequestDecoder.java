package io.seglog.kafka.connection;

import java.util.function.BiFunction;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData.DescribableLogDirTopic;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AlterConfigsRequest;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DescribeLogDirsRequest;
import org.apache.kafka.common.requests.IncrementalAlterConfigsRequest;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;

/**
 * Decodes the body of a request that {@link RequestScanner} has accepted. Kafka's decoders take
 * seconds to grow a table for 20,000 names with a counter, so this class presizes those that {@link
 * RequestScanner} counts as presized.
 */
final class RequestDecoder {
  private final RequestReader reader;
  private final short version;
  private final boolean isFlexible;

  private RequestDecoder(ApiKeys key, short version, RequestReader reader) {
    this.reader = reader;
    this.version = version;
    isFlexible = key.requestHeaderVersion(version) >= 2;
  }

  static AbstractRequest decodeRequest(ApiKeys key, short version, RequestReader reader) {
    if (LegacyOffsetCommit.matchesRequest(key, version)) {
      return LegacyOffsetCommit.decodeRequest(reader);
    }
    var decoder = new RequestDecoder(key, version, reader);
    return switch (key) {
      case CREATE_TOPICS -> decoder.decodeCreateTopics();
      case CREATE_PARTITIONS -> decoder.decodeCreatePartitions();
      case ALTER_CONFIGS -> decoder.decodeAlterConfigs();
      case INCREMENTAL_ALTER_CONFIGS -> decoder.decodeIncrementalAlterConfigs();
      case DESCRIBE_LOG_DIRS -> decoder.decodeDescribeLogDirs();
      default -> AbstractRequest.parseRequest(key, version, reader).request;
    };
  }

  private CreateTopicsRequest decodeCreateTopics() {
    var data = new CreateTopicsRequestData();
    readEntries(readArrayLength(), CreatableTopic::new, data.topics());
    data.setTimeoutMs(reader.readInt()).setValidateOnly(readBoolean());
    return new CreateTopicsRequest(data, version);
  }

  private CreatePartitionsRequest decodeCreatePartitions() {
    var data = new CreatePartitionsRequestData();
    readEntries(readArrayLength(), CreatePartitionsTopic::new, data.topics());
    data.setTimeoutMs(reader.readInt()).setValidateOnly(readBoolean());
    return new CreatePartitionsRequest.Builder(data).build(version);
  }

  private AlterConfigsRequest decodeAlterConfigs() {
    var data = new AlterConfigsRequestData();
    readEntries(
        readArrayLength(), AlterConfigsRequestData.AlterConfigsResource::new, data.resources());
    return new AlterConfigsRequest(data.setValidateOnly(readBoolean()), version);
  }

  private IncrementalAlterConfigsRequest decodeIncrementalAlterConfigs() {
    var data = new IncrementalAlterConfigsRequestData();
    readEntries(
        readArrayLength(),
        IncrementalAlterConfigsRequestData.AlterConfigsResource::new,
        data.resources());
    return new IncrementalAlterConfigsRequest(data.setValidateOnly(readBoolean()), version);
  }

  private DescribeLogDirsRequest decodeDescribeLogDirs() {
    var data = new DescribeLogDirsRequestData();
    int topicCount = readArrayLength();
    if (topicCount < 0) {
      data.setTopics(null);
    } else {
      readEntries(topicCount, DescribableLogDirTopic::new, data.topics());
    }
    return new DescribeLogDirsRequest(data, version);
  }

  private <E extends ImplicitLinkedHashCollection.Element> void readEntries(
      int entryCount,
      BiFunction<RequestReader, Short, E> entryDecoder,
      ImplicitLinkedHashCollection<E> entries) {
    if (entryCount < 0) {
      throw new IllegalArgumentException("entryCount=" + entryCount + " must not be negative");
    }
    entries.clear(entryCount + KeyedArrayCost.PRESIZE_MARGIN);
    for (int index = 0; index < entryCount; index++) {
      entries.add(entryDecoder.apply(reader, version));
    }
  }

  private int readArrayLength() {
    return isFlexible ? reader.readUnsignedVarint() - 1 : reader.readInt();
  }

  private boolean readBoolean() {
    return reader.readByte() != 0;
  }
}
