package io.seglog.protocol;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/** Binds a message type to its request {@code Q} and its response {@code R}. */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
    MessageType type, Parser<Q> requestParser, Parser<R> responseParser) {}
