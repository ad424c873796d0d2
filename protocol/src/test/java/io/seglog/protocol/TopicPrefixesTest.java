package io.seglog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class TopicPrefixesTest {
  @Test
  void visitsExactlyTheMatchingPrefixesFromTheLongest() {
    var random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      var prefixes = new TreeSet<String>();
      for (int count = random.nextInt(12); count > 0; count--) {
        prefixes.add(generateName(random));
      }
      String name = generateName(random);
      var visited = new ArrayList<String>();
      TopicPrefixes.visitPrefixes(prefixes, name, visited::add);
      assertThat(visited).isEqualTo(prefixes.reversed().stream().filter(name::startsWith).toList());
    }
  }

  private static String generateName(Random random) {
    return Integer.toString(random.nextInt(1, 243), 3).substring(1);
  }
}
