package io.seglog.kafka.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.connection.AuthorizedOperations;
import io.seglog.kafka.connection.KafkaCall;
import io.seglog.security.TopicAuthorizer;
import io.seglog.security.policy.Permission;
import io.seglog.security.policy.ResourceKind;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;

/** Sends a Metadata response that refers to the chunks of a listing instead of copying them. */
final class ListingWriter {
  /** Lets appends run between the chunks, and a response drain before the next one is queued. */
  private static final long STEP_NANOS_PER_BYTE = 2;

  private final AdapterContext context;
  private final KafkaCall<MetadataRequest> call;
  private final EncodedListing listing;
  private final @Nullable Predicate<String> filter;
  private final @Nullable ToIntFunction<String> operations;
  private final CompositeByteBuf frame;
  private int topicCount;

  ListingWriter(AdapterContext context, KafkaCall<MetadataRequest> call, EncodedListing listing) {
    this.context = context;
    this.call = call;
    this.listing = listing;
    TopicAuthorizer authorizer = call.getConnection().getAuthorizer();
    filter =
        authorizer == null
            ? null
            : createFilter(name ->
                authorizer.getPrincipal().isAllowed(Permission.DESCRIBE, ResourceKind.TOPIC, name));
    operations =
        call.getRequest().data().includeTopicAuthorizedOperations()
            ? name -> new AuthorizedOperations(authorizer).computeBits(ResourceKind.TOPIC, name)
            : null;
    frame = context.getEnvironment().allocator().compositeBuffer(Integer.MAX_VALUE);
  }

  /** Every principal may list the shards, and must learn that its listing is incomplete. */
  static Predicate<String> createFilter(Predicate<String> mayDescribeTopic) {
    return mayDescribeTopic.or(CatalogScan::isUnavailableShard);
  }

  /** {@code response} has all fields but the brokers and the topics. */
  void sendResponse(MetadataResponseData response, BrokerArray brokers, Runnable callback) {
    addChunks(
        0,
        () -> {
          addEnvelope(response, brokers);
          call.sendFrame(frame);
          callback.run();
        });
  }

  /** Sends a listing that was made for this call, without a filter or a pause. */
  void sendAllEntries(MetadataResponseData response, BrokerArray brokers) {
    for (int chunkIndex = 0; chunkIndex < listing.getChunkCount(); chunkIndex++) {
      addEntries(listing.selectEntries(chunkIndex, null, operations));
    }
    addEnvelope(response, brokers);
    call.sendFrame(frame);
  }

  private void addEntries(EncodedListing.Selection selection) {
    frame.addComponent(true, selection.entries());
    topicCount += selection.topicCount();
  }

  private void addChunks(int chunkIndex, Runnable callback) {
    if (chunkIndex == listing.getChunkCount()) {
      callback.run();
      return;
    }
    EncodedListing.Selection selection = listing.selectEntries(chunkIndex, filter, operations);
    long delayNanos = STEP_NANOS_PER_BYTE * selection.entries().readableBytes();
    addEntries(selection);
    context.getEventLoop().schedule(delayNanos, () -> addChunks(chunkIndex + 1, callback));
  }

  private void addEnvelope(MetadataResponseData response, BrokerArray brokers) {
    new AuthorizedOperations(call.getConnection().getAuthorizer())
        .addToResponse(call.getRequest().data(), response);
    ResponseHeader header = call.getHeader().toResponseHeader();
    ByteBuf envelope =
        Unpooled.wrappedBuffer(
            RequestUtils.serialize(
                header.data(), header.headerVersion(), response, call.getVersion()));
    short version = call.getVersion();
    int emptyArrayBytes = encodeArrayLength(0, version).remaining();
    int throttleTimeBytes = version >= 3 ? Integer.BYTES : 0;
    ByteBuf brokerBytes = brokers.wrapBytes();
    ByteBuf start =
        call.getConnection()
            .allocateFrame(envelope.readableBytes() + brokerBytes.readableBytes() + Integer.BYTES)
            .writeBytes(envelope, header.size() + throttleTimeBytes)
            .writeBytes(brokerBytes);
    envelope.skipBytes(emptyArrayBytes);
    start
        .writeBytes(envelope, envelope.readableBytes() - getTrailerBytes() - emptyArrayBytes)
        .writeBytes(encodeArrayLength(topicCount, version));
    frame.addComponent(true, 0, start);
    frame.addComponent(
        true,
        context
            .getEnvironment()
            .allocator()
            .buffer()
            .writeBytes(envelope.skipBytes(emptyArrayBytes)));
  }

  static ByteBuffer encodeArrayLength(int elementCount, short version) {
    ByteBuffer length = ByteBuffer.allocate(Integer.BYTES + 1);
    if (version >= EncodedListing.FIRST_FLEXIBLE_VERSION) {
      new ByteBufferAccessor(length).writeUnsignedVarint(elementCount + 1);
    } else {
      length.putInt(elementCount);
    }
    return length.flip();
  }

  /** Returns the size of the fields that follow the topics. */
  private int getTrailerBytes() {
    short version = call.getVersion();
    int authorizedOperationsBytes = version >= 8 && version <= 10 ? Integer.BYTES : 0;
    int errorCodeBytes = version >= 13 ? Short.BYTES : 0;
    int taggedFieldsBytes = version >= EncodedListing.FIRST_FLEXIBLE_VERSION ? 1 : 0;
    return authorizedOperationsBytes + errorCodeBytes + taggedFieldsBytes;
  }
}
