package io.seglog.loadgen.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  private static final int SAMPLE_COUNT = 100_000;

  @ParameterizedTest
  @CsvSource({
    "main, 7200, 3, 530, 0.1434, 0.0695",
    "many-topics, 2400, 1, 500, 0.1434, 0",
    "few-topics, 48, 1, 500, 0.1667, 0"
  })
  void samplesBuiltInDistributions(
      String name,
      int rangeCount,
      int readerCount,
      double meanSizeBytes,
      double hottestTopicShare,
      double hottestKeyShare)
      throws IOException {
    var topics = new TopicSet(Workload.load(name, Map.of()), "t");
    TrafficSampler sampler = createSampler(topics.workload());

    assertThat(topics.getSlotCount()).isEqualTo(rangeCount);
    assertThat(topics.workload().readerCount()).isEqualTo(readerCount);
    assertThat(IntStream.range(0, SAMPLE_COUNT).map(_ -> sampler.drawValue(24).length).average())
        .hasValueCloseTo(meanSizeBytes, withinPercentage(1));
    assertThat(measureShare(() -> sampler.drawTopicIndex(0) == 0))
        .isCloseTo(hottestTopicShare, within(0.005));
    assertThat(measureShare(() -> sampler.drawKey() == 1))
        .isCloseTo(hottestKeyShare, within(0.005));
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "0.75, 0.25"})
  void generatesValuesWithRequestedCompressibility(String compressibility, double expectedRatio)
      throws IOException {
    TrafficSampler sampler =
        createSampler(
            Workload.fromValues(
                Map.of("value.compressibility", compressibility, "value.size.sigma", "0")));
    var compressed = new ByteArrayOutputStream();
    try (var output = new DeflaterOutputStream(compressed)) {
      for (int index = 0; index < 1000; index++) {
        output.write(sampler.drawValue(24));
      }
    }
    assertThat(compressed.size() / 500_000.0).isCloseTo(expectedRatio, within(0.03));
  }

  @Test
  void dividesSkewedTeamsAmongParts() throws IOException {
    Workload workload = Workload.load("teams", Map.of("teams", "48", "teams.skewed", "true"));
    var part = new TopicSet(workload, "t-", 0, 24);

    assertThat(part.getTeams()).extracting(Team::index).containsExactly(0, 24);
    assertThat(part.getTopicName(101)).isEqualTo("t-team24-1");
    assertThat(part.getTrafficShare() * 48).isCloseTo(10.4, within(1e-9));
    assertThat(workload.getTeamShare(12) * 48).isCloseTo(2, within(1e-9));
    assertThat(part.streamGlobalRanges().map(RangeSlot::toString).distinct()).hasSize(48 * 1200);
  }

  @Test
  void movesHotSetAfterItsInterval() {
    TrafficSampler sampler =
        createSampler(
            Workload.fromValues(
                Map.of("topics", "100", "topic.zipf.exponent", "10", "hot.set.interval", "5s")));

    assertThat(
            IntStream.of(0, 4, 5, 10)
                .map(second -> sampler.drawTopicIndex(Duration.ofSeconds(second).toNanos())))
        .containsExactly(0, 0, 61, 23);
  }

  @Test
  void dividesTopicsAndTrafficBetweenParts() throws IOException {
    Workload workload = Workload.load("main", Map.of());
    List<TopicSet> parts =
        IntStream.range(0, 7).mapToObj(index -> new TopicSet(workload, "t", index, 7)).toList();

    assertThat(
            parts.stream()
                .flatMap(
                    part -> IntStream.range(0, part.getTopicCount()).mapToObj(part::getTopicName)))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 600).mapToObj(rank -> "t" + rank).toList());
    assertThat(parts.stream().mapToDouble(TopicSet::getTrafficShare).sum())
        .isCloseTo(1, within(1e-9));
  }

  @Test
  void scalesSegmentSizeUnlessTopicConfigSetsIt() throws IOException {
    var topics = new TopicSet(Workload.load("main", Map.of("hottest.segment.size", "16MiB")), "t");
    var fixedTopics =
        new TopicSet(Workload.load("main", Map.of("topic.config.segment.bytes", "65536")), "t");

    assertThat(
            IntStream.of(0, 3, 599)
                .mapToObj(index -> topics.getTopicConfigs(index).get("segment.bytes")))
        .containsExactly("16777216", "8388608", "1048576");
    assertThat(fixedTopics.getTopicConfigs(0)).containsEntry("segment.bytes", "65536");
  }

  @ParameterizedTest
  @CsvSource({
    "topicz, 1",
    "topics, 0",
    "topic.zipf.exponent, '1,0'",
    "value.size, 2MiB",
    "value.size, 8",
    "compression, rar",
    "linger, 1"
  })
  void namesKeyOfInvalidEntry(String key, String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workload.fromValues(Map.of(key, value)))
        .withMessageContaining(key);
  }

  @Test
  void rejectsEmptyFile(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("empty.properties"));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Workload.load(file.toString(), Map.of()))
        .withMessageContaining("sets no key");
  }

  private static TrafficSampler createSampler(Workload workload) {
    var topics = new TopicSet(workload, "t");
    return new TrafficSampler(topics, topics.getTeams().getFirst(), new SplittableRandom(1));
  }

  private static double measureShare(BooleanSupplier condition) {
    return IntStream.range(0, SAMPLE_COUNT).filter(_ -> condition.getAsBoolean()).count()
        / (double) SAMPLE_COUNT;
  }
}
