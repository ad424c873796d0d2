package io.seglog.kafka.connection;

import io.netty.buffer.ByteBuf;
import io.seglog.runtime.network.Connection;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;

/** Encodes a response directly into a frame of the exact size. */
final class ResponseWriter {
  private ResponseWriter() {}

  static ByteBuf encodeResponse(
      Connection connection, int correlationId, ApiMessage response, short requestVersion) {
    // The response to a LegacyOffsetCommit has the format of the oldest version that the codec
    // knows.
    short version = (short) Math.max(requestVersion, response.lowestSupportedVersion());
    var header = new ResponseHeaderData().setCorrelationId(correlationId);
    short headerVersion = ApiKeys.forId(response.apiKey()).responseHeaderVersion(version);
    var cache = new ObjectSerializationCache();
    int sizeBytes = header.size(cache, headerVersion) + response.size(cache, version);
    ByteBuf frame = connection.allocateFrame(sizeBytes);
    var writer = new ByteBufferAccessor(frame.nioBuffer(frame.writerIndex(), sizeBytes));
    header.write(writer, cache, headerVersion);
    response.write(writer, cache, version);
    return frame.writerIndex(frame.writerIndex() + sizeBytes);
  }
}
