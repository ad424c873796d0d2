package io.seglog.ecosystemtests;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** The error codes and the stable fields of one response, by field name. */
final class ResponseSummary {
  /**
   * Ids, addresses, placement, times, messages, and asynchronous assignments. Opaque bytes are
   * stable.
   */
  private static final Set<String> UNSTABLE_FIELDS =
      Set.of(
          ("_tagged_fields api_keys assignment brokers client_host cluster_id config_type"
               + " controller_id documentation eligible_leader_replicas error_message"
               + " heartbeat_interval_ms host isr_nodes last_known_elr leader leader_epoch"
               + " leader_id log_dir member_id next_cursor node_id port producer_id replica_nodes"
               + " session_id target_assignment throttle_time_ms topic_id"
               + " transaction_start_time_ms")
              .split(" "));

  private final Set<String> errors = new TreeSet<>();
  private final Map<String, List<String>> valuesByField = new TreeMap<>();
  private final Map<String, String> variables;

  /** Stores each scalar field of {@code response} in {@code variables}, for later requests. */
  ResponseSummary(Struct response, Map<String, String> variables) {
    this.variables = variables;
    addValue("", response, true);
  }

  /** Describes a request without a response, or another outcome without fields. */
  ResponseSummary(String outcome) {
    variables = Map.of();
    errors.add(outcome);
  }

  Set<String> getErrors() {
    return errors;
  }

  /**
   * Returns "Kafka's result | Seglog's result", or an empty string if they are equal. The other
   * fields are compared only if neither response has an error.
   */
  static String describeDifference(ResponseSummary kafka, ResponseSummary seglog) {
    if (!kafka.errors.isEmpty() || !seglog.errors.isEmpty()) {
      return kafka.errors.equals(seglog.errors)
          ? ""
          : kafka.describeErrors() + " | " + seglog.describeErrors();
    }
    List<String> fields =
        Stream.of(kafka, seglog)
            .flatMap(summary -> summary.valuesByField.keySet().stream())
            .distinct()
            .sorted()
            .filter(field -> !kafka.describeField(field).equals(seglog.describeField(field)))
            .toList();
    // Arrays of different sizes imply differences in their elements.
    List<String> sizes = fields.stream().filter(field -> field.startsWith("#")).limit(1).toList();
    List<String> shownFields = sizes.isEmpty() ? fields : sizes;
    return fields.isEmpty()
        ? ""
        : Stream.of(kafka, seglog)
            .map(summary ->
                shownFields.stream().map(summary::describeField).collect(Collectors.joining(" ")))
            .collect(Collectors.joining(" | "));
  }

  private String describeErrors() {
    return errors.isEmpty() ? "NONE" : String.join("+", errors);
  }

  private String describeField(String field) {
    return field
        + "="
        + valuesByField.getOrDefault(field, List.of()).stream()
            .sorted()
            .collect(Collectors.joining(","));
  }

  private void addValue(String field, Object value, boolean isStable) {
    switch (value) {
      case Struct struct -> {
        for (BoundField child : struct.schema().fields()) {
          addValue(
              child.def.name,
              child.def.type.isArray() && struct.get(child) == null
                  ? new Object[0]
                  : struct.get(child),
              isStable
                  && (!UNSTABLE_FIELDS.contains(child.def.name)
                      || struct.get(child) instanceof ByteBuffer));
        }
      }
      case Object[] elements -> {
        List<Object> compared = Stream.of(elements).filter(this::isCompared).toList();
        addValue("#" + field, compared.size(), isStable);
        compared.forEach(element -> addValue(field, element, isStable));
      }
      case Short code when field.endsWith("error_code") -> {
        if (code != 0) {
          errors.add(Errors.forCode(code).name());
        }
      }
      case MemoryRecords records ->
          addValue(
              field,
              StreamSupport.stream(records.records().spliterator(), false)
                  .map(record -> record.offset() + "@" + record.timestamp())
                  .toList(),
              isStable);
      case ByteBuffer bytes -> {
        var copy = new byte[bytes.remaining()];
        bytes.get(copy);
        addValue(field, HexFormat.of().formatHex(copy), isStable);
      }
      case null, default -> {
        String text = String.valueOf(value);
        if (!field.equals("name")) {
          variables.put(field, text);
        }
        if (isStable) {
          valuesByField
              .computeIfAbsent(field, _ -> new ArrayList<>())
              .add(text.replace(variables.get("name"), "$name"));
        }
      }
    }
  }

  /**
   * Omits the resources of other cases, internal topics, log directories, and all configs but one.
   */
  private boolean isCompared(Object element) {
    if (!(element instanceof Struct struct)) {
      return true;
    }
    if (struct.hasField("config_source") || struct.hasField("source")) {
      return Set.of("retention.ms", "num.partitions").contains(struct.getString("name"));
    }
    return !struct.hasField("log_dir")
        && Stream.of("name", "topic", "resource_name", "group_id", "transactional_id")
            .noneMatch(field ->
                struct.hasField(field)
                    && struct.get(field) instanceof String name
                    && name.matches("(case-|__).*")
                    && !name.startsWith(variables.get("name")));
  }
}
