package io.seglog.kafka.produce;

import io.seglog.kafka.connection.KafkaConnection;
import io.seglog.replication.fairness.AppendSender;
import io.seglog.security.TopicAuthorizer;
import java.util.ArrayList;
import java.util.List;

/** The {@link AppendSender} that stands for one connection on each data loop. */
final class LoopSenders {
  private final KafkaConnection connection;
  private final List<AppendSender> sendersByLoop = new ArrayList<>(1);

  LoopSenders(KafkaConnection connection) {
    this.connection = connection;
  }

  AppendSender getSender(int loopIndex) {
    while (sendersByLoop.size() <= loopIndex) {
      TopicAuthorizer authorizer = connection.getAuthorizer();
      sendersByLoop.add(
          new AppendSender(authorizer == null ? null : authorizer.getPrincipal().getName()));
    }
    return sendersByLoop.get(loopIndex);
  }
}
