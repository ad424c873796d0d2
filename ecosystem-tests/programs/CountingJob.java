import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;

/** Counts the values of the topic "words", in total and per hour. */
final class CountingJob {
  /** The arguments are the bootstrap servers and the state directory. */
  public static void main(String[] arguments) {
    var builder = new StreamsBuilder();
    KGroupedStream<String, String> words =
        builder.<String, String>stream("words").groupBy((_, word) -> word);
    words.count(Materialized.as("totals")).toStream().mapValues(String::valueOf).to("counts");
    words
        .windowedBy(TimeWindows.ofSizeAndGrace(Duration.ofHours(1), Duration.ofDays(1)))
        .count(Materialized.as("windows"))
        .toStream()
        .map((key, count) -> KeyValue.pair(key.key() + "@" + key.window().start(), count.toString()))
        .to("counts");

    var config =
        new StreamsConfig(
            Map.of(
                "application.id", "counter",
                "bootstrap.servers", arguments[0],
                "state.dir", arguments[1],
                "default.key.serde", Serdes.StringSerde.class,
                "default.value.serde", Serdes.StringSerde.class,
                "commit.interval.ms", 100,
                "session.timeout.ms", 10_000,
                "topic.max.compaction.lag.ms", 1000));
    var streams = new KafkaStreams(builder.build(), config);
    Runtime.getRuntime().addShutdownHook(new Thread(streams::close));
    streams.start();
  }
}
