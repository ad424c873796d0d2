package io.seglog.replication.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyTableTest {
  @ParameterizedTest
  @CsvSource({"1024,4", "100000,3", "100000,200", "4000000,600000"})
  void agreesWithHashMapUntilItIsFull(long maxBytes, int maxKeyBytes) {
    var random = new SplittableRandom(1);
    var table = new KeyTable(maxBytes, 1);
    var expected = new HashMap<ByteBuffer, Integer>();
    long keyBytes = 0;
    for (int value = 0; ; value++) {
      var key = new byte[random.nextInt(maxKeyBytes + 1)];
      random.nextBytes(key);
      int hash = table.hashKey(key, 0, key.length);
      assertThat(table.containsKey(hash, key, 0, key.length))
          .isEqualTo(expected.containsKey(ByteBuffer.wrap(key)));
      if (!table.putValue(hash, key, 0, key.length, value)) {
        break;
      }
      keyBytes += expected.put(ByteBuffer.wrap(key), value) == null ? key.length : 0;
    }

    assertThat(keyBytes + 24L * expected.size()).isGreaterThan(maxBytes / 2);
    assertThat(keyBytes + 16L * expected.size()).isLessThan(maxBytes);
    var values = new ArrayList<Integer>();
    table.forEachValue(values::add);
    assertThat(values.stream().sorted().toList())
        .isEqualTo(expected.values().stream().sorted().toList());
  }
}
