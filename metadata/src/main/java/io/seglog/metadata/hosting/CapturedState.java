package io.seglog.metadata.hosting;

import com.google.protobuf.ByteString;
import io.seglog.protocol.message.ShardInfo;
import io.seglog.protocol.message.raft.LogPosition;
import java.util.List;
import java.util.function.Supplier;

/**
 * A shard's interval and state after the committed entry at {@code position}.
 *
 * @param encoder encodes the state once, on a worker
 */
public record CapturedState(
    ShardInfo shard, LogPosition position, Supplier<List<ByteString>> encoder) {}
