package io.seglog.metadata.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.seglog.metadata.MetadataCluster;
import io.seglog.metadata.TestBroker;
import io.seglog.protocol.ClientMethods;
import io.seglog.protocol.MessageType;
import io.seglog.protocol.message.Operation;
import io.seglog.protocol.message.TopicKey;
import io.seglog.runtime.rpc.ChannelGuard;
import io.seglog.runtime.rpc.RpcCall;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class TopicIdChoiceTest {
  private static final class PermissiveGuard implements ChannelGuard {
    @Override
    public String getPrincipalName() {
      return "test";
    }

    @Override
    public void admitCall(MessageType type, RpcCall<?, ?> call, Runnable handler) {
      handler.run();
    }

    @Override
    public MessageLite filterResponse(MessageLite response) {
      return response;
    }

    @Override
    public void admitMessage(MessageType type, ByteBuf payload, Consumer<ByteBuf> handler) {
      handler.accept(payload);
    }

    @Override
    public void admitRead(RpcCall<?, ?> call, int maxBytes, MeteredRead read) {
      read.startRead(maxBytes, _ -> {});
    }
  }

  private final MetadataCluster cluster = new MetadataCluster(3, 1);

  @Test
  void givesPrincipalAnIdThatItDidNotChooseAndRepeatsItInRetries() {
    cluster.brokers.forEach(broker -> broker.clientGuard = new PermissiveGuard());
    Operation create = cluster.generateCreate("t", 1);

    TopicKey topicId = createTopic(cluster.brokers.getFirst(), create);

    assertThat(topicId)
        .isNotEqualTo(create.getCreateTopic().getTopicId())
        .isEqualTo(createTopic(cluster.brokers.getLast(), create))
        .isEqualTo(cluster.lookUpTopic("t").getValue().getTopicId());
  }

  private TopicKey createTopic(TestBroker broker, Operation create) {
    return cluster
        .callBroker(broker, ClientMethods.METADATA, create)
        .getValue()
        .getTopic()
        .getTopicId();
  }
}
