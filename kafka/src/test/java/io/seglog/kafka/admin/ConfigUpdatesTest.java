package io.seglog.kafka.admin;

import static io.seglog.kafka.admin.ConfigHandler.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.seglog.protocol.message.AlterTopic;
import io.seglog.protocol.message.TopicInfo;
import java.util.List;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigUpdatesTest {

  private static final String POLICY_KEY = "cleanup.policy";

  /** An empty column is an absent value. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "               | APPEND   | compact           | compact,delete",
        "compact        | APPEND   | compact           | compact",
        "compact        | APPEND   | Delete , COMPACT  | compact,delete",
        "compact,delete | SUBTRACT | delete            | compact",
        "compact        | SUBTRACT | delete            | compact"
      })
  void changesListOnConditionOfCurrentValue(
      @Nullable String currentValue, OpType operation, String value, String expectedValue) {
    var topic = TopicInfo.newBuilder();
    if (currentValue != null) {
      topic.addConfigOverrides(createEntry(POLICY_KEY, currentValue));
    }

    AlterTopic.Builder change =
        ConfigUpdates.planUpdates(createResource(POLICY_KEY, operation.id(), value), topic.build());

    assertThat(change.getConfigChangesList())
        .containsExactly(createEntry(POLICY_KEY, expectedValue));
    assertThat(change.getExpectedOverridesList())
        .containsExactly(createEntry(POLICY_KEY, currentValue));
  }

  @ParameterizedTest
  @CsvSource({
    "retention.ms, SET, 1000, true",
    "retention.ms, DELETE, , true",
    "no.such.key, DELETE, , false"
  })
  void changesSingleValueUnconditionally(
      String key, OpType operation, @Nullable String value, boolean isChanged) {
    AlterTopic.Builder change =
        ConfigUpdates.planUpdates(
            createResource(key, operation.id(), value), TopicInfo.getDefaultInstance());

    assertThat(change.getConfigChangesList())
        .isEqualTo(isChanged ? List.of(createEntry(key, value)) : List.of());
    assertThat(change.getExpectedOverridesList()).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "SET without a value, retention.ms, 0, ",
    "APPEND without a value, cleanup.policy, 2, ",
    "APPEND to a number, retention.ms, 2, 1000",
    "an unknown operation, retention.ms, 9, 1000"
  })
  void refusesUpdate(String description, String key, byte operationId, @Nullable String value) {
    AlterConfigsResource resource = createResource(key, operationId, value);

    assertThatThrownBy(() -> ConfigUpdates.planUpdates(resource, TopicInfo.getDefaultInstance()))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining(key);
  }

  private static AlterConfigsResource createResource(
      String key, byte operationId, @Nullable String value) {
    var resource = new AlterConfigsResource();
    resource
        .configs()
        .add(new AlterableConfig().setName(key).setConfigOperation(operationId).setValue(value));
    return resource;
  }
}
