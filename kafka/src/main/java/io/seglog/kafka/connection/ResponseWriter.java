package io.seglog.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.network.Connection;
import io.seglog.runtime.network.SharedBuffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;

/** Encodes a response directly into a frame of the exact size, except {@link ReferencedRecords}. */
final class ResponseWriter {
  /** Records that follow the first {@code position} bytes of the other fields. */
  private record Reference(int position, ByteBuf batches) {}

  private static final class FieldWriter extends ByteBufferAccessor {
    final List<Reference> references = new ArrayList<>(0);

    FieldWriter(ByteBuffer buffer) {
      super(buffer);
    }

    @Override
    public void writeRecords(BaseRecords records) {
      if (records instanceof ReferencedRecords(ByteBuf batches)) {
        references.add(new Reference(buffer().position(), batches));
      } else {
        super.writeRecords(records);
      }
    }
  }

  private ResponseWriter() {}

  static ByteBuf encodeResponse(
      Connection connection, int correlationId, ApiMessage response, short requestVersion) {
    // The response to a LegacyOffsetCommit has the format of the oldest version that the codec
    // knows.
    short version = (short) Math.max(requestVersion, response.lowestSupportedVersion());
    var header = new ResponseHeaderData().setCorrelationId(correlationId);
    short headerVersion = ApiKeys.forId(response.apiKey()).responseHeaderVersion(version);
    var cache = new ObjectSerializationCache();
    int sizeBytes =
        header.size(cache, headerVersion)
            + response.size(cache, version)
            - countReferencedBytes(response);
    ByteBuf frame = connection.allocateFrame(sizeBytes);
    var writer = new FieldWriter(frame.nioBuffer(frame.writerIndex(), sizeBytes).slice());
    header.write(writer, cache, headerVersion);
    response.write(writer, cache, version);
    frame.writerIndex(frame.writerIndex() + sizeBytes);
    return writer.references.isEmpty() ? frame : insertReferences(frame, writer.references);
  }

  private static int countReferencedBytes(ApiMessage response) {
    int sizeBytes = 0;
    if (response instanceof FetchResponseData fetch) {
      for (FetchResponseData.FetchableTopicResponse topic : fetch.responses()) {
        for (FetchResponseData.PartitionData partition : topic.partitions()) {
          sizeBytes +=
              partition.records() instanceof ReferencedRecords records ? records.sizeInBytes() : 0;
        }
      }
    }
    return sizeBytes;
  }

  private static ByteBuf insertReferences(ByteBuf fields, List<Reference> references) {
    var frame = new SharedBuffer(fields.alloc());
    for (Reference reference : references) {
      int endIndex = Connection.LENGTH_PREFIX_BYTES + reference.position;
      frame.addPart(fields.readRetainedSlice(endIndex - fields.readerIndex()));
      frame.addPart(reference.batches.retain());
    }
    return frame.addPart(fields);
  }
}
