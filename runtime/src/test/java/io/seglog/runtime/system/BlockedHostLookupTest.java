package io.seglog.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.seglog.runtime.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BlockedHostLookupTest {
  @Test
  void resolvesNameWhileAnotherLookupBlocks() {
    var blockedAnswer = new CompletableFuture<InetAddress>();
    var resolvedAddress = new CompletableFuture<InetSocketAddress>();
    try (var host = new SystemHost(resolvedAddress::completeExceptionally)) {
      var resolver =
          host.createResolver(name ->
              name.equals("blocked") ? blockedAnswer.join() : InetAddress.getLoopbackAddress());
      try {
        resolver.resolveAddress(new Address("blocked", 1), Runnable::run, _ -> {});
        resolver.resolveAddress(
            new Address("healthy", 1), Runnable::run, resolvedAddress::complete);

        assertThat(resolvedAddress).succeedsWithin(Duration.ofSeconds(2));
      } finally {
        blockedAnswer.complete(InetAddress.getLoopbackAddress());
      }
    }
  }
}
