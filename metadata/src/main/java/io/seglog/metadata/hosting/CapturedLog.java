package io.seglog.metadata.hosting;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * All that a shard replica holds: its applied state, and the later commands, committed or not.
 *
 * @param snapshot encodes the applied state on a worker; empty if nothing was applied
 */
public record CapturedLog(
    Optional<Supplier<List<ByteString>>> snapshot, List<ByteString> commands) {}
