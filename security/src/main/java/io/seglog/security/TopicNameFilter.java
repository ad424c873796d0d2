package io.seglog.security;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Removes topic names from a message of any type, by the names of its fields. A list loses each
 * message whose {@code topic} or {@code topic_name} is hidden, and a list that is called {@code
 * *_topic_names} or {@code *_range_names} each string that starts with a hidden name.
 */
record TopicNameFilter(Predicate<String> isVisible) {
  /** The fields of each type that have topic names, at any depth. */
  private static final Map<Descriptor, List<FieldDescriptor>> FIELDS_BY_TYPE =
      new ConcurrentHashMap<>();

  Message filterMessage(Message message) {
    List<FieldDescriptor> fields = listFields(message);
    if (fields.isEmpty()) {
      return message;
    }
    Message.Builder filtered = message.toBuilder();
    for (FieldDescriptor field : fields) {
      if (field.isRepeated()) {
        filtered.setField(field, filterList((List<?>) message.getField(field)));
      } else if (message.hasField(field) && message.getField(field) instanceof Message child) {
        filtered.setField(field, filterMessage(child));
      }
    }
    return filtered.build();
  }

  private List<?> filterList(List<?> items) {
    return items.stream()
        .filter(this::isItemVisible)
        .map(item -> item instanceof Message child ? filterMessage(child) : item)
        .toList();
  }

  private boolean isItemVisible(Object item) {
    if (!(item instanceof Message message)) {
      // A range's name continues with its index.
      return isVisible.test(((String) item).split("[^\\w.-]", 2)[0]);
    }
    return listFields(message).stream()
        .map(message::getField)
        .allMatch(
            value -> !(value instanceof String name) || name.isEmpty() || isVisible.test(name));
  }

  private static List<FieldDescriptor> listFields(Message message) {
    return FIELDS_BY_TYPE.computeIfAbsent(
        message.getDescriptorForType(),
        type ->
            type.getFields().stream()
                .filter(field -> hasTopicNames(field, new HashSet<>()))
                .toList());
  }

  private static boolean hasTopicNames(FieldDescriptor field, Set<Descriptor> visitedTypes) {
    return switch (field.getJavaType()) {
      case STRING -> field.getName().matches("topic(_name)?|.*(topic|range)_names");
      case MESSAGE ->
          visitedTypes.add(field.getMessageType())
              && field.getMessageType().getFields().stream()
                  .anyMatch(child -> hasTopicNames(child, visitedTypes));
      default -> false;
    };
  }
}
