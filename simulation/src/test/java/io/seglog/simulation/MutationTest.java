package io.seglog.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.seglog.simulation.mutation.MutantClassLoader;
import io.seglog.simulation.mutation.Mutation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MutationTest {
  private static final Path REPOSITORY_ROOT = Path.of(System.getProperty("seglog.home"));

  @ParameterizedTest
  @EnumSource
  void patchAppliesAndCompiles(Mutation mutation) {
    assertThatCode(() -> new MutantClassLoader(REPOSITORY_ROOT, mutation).close())
        .doesNotThrowAnyException();
  }

  /** The other mutations need more seeds; {@code bin/simulate mutations} checks all of them. */
  @Test
  void simulatorDetectsStaleLookups() throws IOException, ReflectiveOperationException {
    try (var classLoader =
        new MutantClassLoader(REPOSITORY_ROOT, Mutation.ANSWER_LOOKUP_FROM_CACHE)) {
      Optional<String> safetyViolation =
          LongStream.rangeClosed(1, 50)
              .mapToObj(SafetyViolationFinder.createMutantFinder(classLoader))
              .flatMap(Optional::stream)
              .findFirst();
      assertThat(safetyViolation.orElseThrow()).contains("NOT_LINEARIZABLE");
    }
  }
}
