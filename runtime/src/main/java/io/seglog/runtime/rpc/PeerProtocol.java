package io.seglog.runtime.rpc;

import io.seglog.protocol.message.ErrorCode;
import io.seglog.protocol.message.Failure;
import io.seglog.protocol.message.Hello;
import io.seglog.runtime.Address;

/**
 * Keeps a broker from exchanging any message with one of an earlier release. Those accept a later
 * version in a {@code Hello}, but refuse an unknown {@code service} before they read another frame.
 * A broker therefore adds an offset to the service.
 */
public final class PeerProtocol {
  /** The {@code Hello.peer_protocol_version} of this release. */
  static final int VERSION = 5;

  public static final String UPGRADE_STEP = "stop all brokers, then start them with 0.5";

  private static final String EXPLANATION =
      " runs a release before 0.5, which cannot form a cluster with 0.5. To upgrade, "
          + UPGRADE_STEP;

  /** Exceeds every service. Release 0.4 reads the sum as the complement of a negative service. */
  private static final int SERVICE_OFFSET = 1 << 16;

  /** How only the earlier releases begin their refusal of an unknown service. */
  private static final String EARLIER_REFUSAL_PREFIX = "service=";

  private PeerProtocol() {}

  /** Returns the form in which a broker sends {@code hello}. */
  public static Hello encodeHello(Hello hello) {
    return hello.toBuilder()
        .setPeerProtocolVersion(VERSION)
        .setService(hello.getService() + SERVICE_OFFSET)
        .build();
  }

  /** Returns whether {@code failure} says that the called broker runs an earlier release. */
  public static boolean isEarlierRelease(Failure failure) {
    return failure.getMessage().endsWith(EXPLANATION);
  }

  static boolean isEarlierRelease(Hello hello) {
    return hello.hasBroker() && hello.getPeerProtocolVersion() < VERSION;
  }

  /** Reverses {@link #encodeHello}, and returns any other {@code hello} as it is. */
  static Hello decodeHello(Hello hello) {
    return hello.hasBroker() && !isEarlierRelease(hello)
        ? hello.toBuilder().setService(hello.getService() - SERVICE_OFFSET).build()
        : hello;
  }

  /** Names the cause if an earlier release at {@code peer} has sent {@code refusal} for a Hello. */
  static Failure explainRefusal(Failure refusal, Address peer) {
    return refusal.getCode() == ErrorCode.UNREACHABLE
            && refusal.getMessage().startsWith(EARLIER_REFUSAL_PREFIX)
        ? refusal.toBuilder().setMessage("the broker at " + peer + EXPLANATION).build()
        : refusal;
  }

  static String formatRefusal(int brokerId) {
    return "broker " + brokerId + EXPLANATION;
  }
}
