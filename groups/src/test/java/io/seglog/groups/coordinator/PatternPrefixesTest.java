package io.seglog.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PatternPrefixesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          orders-.*; orders-
          (^orders\\.eu.*); orders.eu
          orders?; order
          orders{0,1}; order
          orders\\d*; orders
          orders\\Q\\E*; order
          orders(?i)*; order
          orders|clicks; ''
          (orders)?clicks; ''
          (?i)orders; ''
          orders-eu.* orders-us.*; orders-
          """)
  void findsPrefixOfEveryMatch(String patterns, String expected) {
    assertThat(PatternPrefixes.findCommonPrefix(List.of(patterns.split(" ")))).isEqualTo(expected);
  }
}
