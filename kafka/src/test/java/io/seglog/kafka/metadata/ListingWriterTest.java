package io.seglog.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ListingWriterTest {
  @Test
  void keepsUnavailableShardInListingOfRestrictedPrincipal() {
    Predicate<String> filter = ListingWriter.createFilter(name -> name.startsWith("payments."));

    assertThat(filter)
        .accepts("payments.eu", CatalogScan.formatUnavailableShard(3))
        .rejects("orders");
  }
}
