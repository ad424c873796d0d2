package io.seglog.replication;

import io.seglog.protocol.message.Failure;

/** Receives the results of appends. The tag lets one instance serve a request or a connection. */
public interface AppendListener {
  /** The batch, or the original of which it is a retry, is durable on two replicas. */
  void onAppendCommitted(int tag, long baseOffset, LeaderRange range);

  void onAppendFailed(int tag, Failure failure);
}
