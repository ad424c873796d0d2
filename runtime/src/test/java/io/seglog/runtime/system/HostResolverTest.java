package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Address;
import io.seglog.runtime.Clock;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class HostResolverTest implements Clock {
  private final Queue<Runnable> pendingLookups = new ArrayDeque<>();
  private final List<String> results = new ArrayList<>();
  private final HostResolver resolver =
      new HostResolver(this::lookUpHost, pendingLookups::add, this);
  private @Nullable String dnsAnswer;
  private long nowNanos;

  @Test
  void usesLastAddressWhileDnsIsSlowOrFails() {
    resolveAfterOneMinute();
    completeLookup("127.0.0.2");

    resolveAfterOneMinute();
    resolveAfterOneMinute();
    assertThat(pendingLookups).hasSize(1);
    completeLookup(null);
    resolveAfterOneMinute();

    assertThat(results).hasSize(4).containsOnly("127.0.0.2");
  }

  @Test
  void followsNameThatAppearsAndThenChanges() {
    resolveAfterOneMinute();
    completeLookup(null);
    resolveAfterOneMinute();
    completeLookup("127.0.0.2");
    resolveAfterOneMinute();
    completeLookup("127.0.0.3");
    resolveAfterOneMinute();

    assertThat(results).containsExactly("unresolved", "unresolved", "127.0.0.2", "127.0.0.3");
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getEpochMillis() {
    return 0;
  }

  private void resolveAfterOneMinute() {
    nowNanos += TimeUnit.MINUTES.toNanos(1);
    resolver.resolveAddress(
        new Address("broker", 1),
        Runnable::run,
        address ->
            results.add(
                address.isUnresolved() ? "unresolved" : address.getAddress().getHostAddress()));
  }

  private void completeLookup(@Nullable String answer) {
    dnsAnswer = answer;
    pendingLookups.remove().run();
  }

  private InetAddress lookUpHost(String hostName) throws UnknownHostException {
    if (dnsAnswer == null) {
      throw new UnknownHostException(hostName);
    }
    return InetAddress.ofLiteral(dnsAnswer);
  }
}
