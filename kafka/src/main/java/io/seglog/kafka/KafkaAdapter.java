package io.seglog.kafka;

import io.netty.buffer.ByteBuf;
import io.seglog.kafka.cluster.AdapterContext;
import io.seglog.kafka.cluster.BrokerServices;
import io.seglog.kafka.cluster.RangeServices;
import io.seglog.kafka.connection.ApiRegistry;
import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.kafka.connection.KafkaSettings;
import io.seglog.kafka.group.GroupApis;
import io.seglog.runtime.Connection;
import io.seglog.runtime.ConnectionHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the handlers of one data loop. */
final class KafkaAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaAdapter.class);

  private final ApiRegistry registry = new ApiRegistry();
  private final long memoryBytes;

  KafkaAdapter(BrokerServices broker, RangeServices localLoop) {
    var context = new AdapterContext(broker, localLoop);
    new GroupApis(registry, context.getEventLoop(), broker.groups()).registerApis();
    memoryBytes = context.getSettings().getValue(KafkaSettings.MEMORY_BYTES);
  }

  /** Starts serving {@code connection}, and releases {@code firstFrame}. */
  ConnectionHandler adoptConnection(Connection connection, ByteBuf firstFrame) {
    var handler = new KafkaConnection(connection, registry, memoryBytes);
    try {
      handler.onFrame(firstFrame);
    } catch (RuntimeException e) {
      LOG.warn("closing the connection to {}: {}", connection.getRemoteAddress(), e.getMessage());
      connection.close();
    } finally {
      firstFrame.release();
    }
    return handler;
  }
}
