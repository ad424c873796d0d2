"""Drives kafka-python, whose producer is not idempotent."""

from collections.abc import Iterable, Iterator
from functools import cached_property

from client_command import PARTITION_COUNT, TOPIC_CONFIG, run_command
from kafka import KafkaAdminClient, KafkaConsumer, KafkaProducer
from kafka.admin import ConfigResource, NewTopic


class KafkaPythonClient:
    def __init__(self, bootstrap: str, topic: str) -> None:
        self.bootstrap = bootstrap
        self.topic = topic

    @cached_property
    def admin(self) -> KafkaAdminClient:
        return KafkaAdminClient(bootstrap_servers=self.bootstrap)

    @cached_property
    def consumer(self) -> KafkaConsumer:
        return KafkaConsumer(
            self.topic,
            bootstrap_servers=self.bootstrap,
            group_id=self.topic,
            auto_offset_reset="earliest",
        )

    def create_topic(self) -> None:
        topic = NewTopic(self.topic, PARTITION_COUNT, 1, topic_configs=TOPIC_CONFIG)
        self.admin.create_topics([topic])

    def get_segment_bytes(self) -> str:
        resource = ConfigResource("topic", self.topic, {"segment.bytes": None})
        response = self.admin.describe_configs([resource])[0].to_object()
        return response["resources"][0]["config_entries"][0]["config_value"]

    def produce_values(self, partition: int, codec: str, values: Iterable[bytes]) -> None:
        # By default this client does not retry, so it fails at any leader change.
        producer = KafkaProducer(
            bootstrap_servers=self.bootstrap,
            compression_type=codec,
            retries=1000,
            max_in_flight_requests_per_connection=1,
        )
        for future in [producer.send(self.topic, value, partition=partition) for value in values]:
            future.get()
        producer.close()

    def consume_records(self) -> Iterator[tuple[int, int, bytes]]:
        for record in self.consumer:
            yield record.partition, record.offset, record.value

    def commit_and_leave(self) -> None:
        self.consumer.close()

    def delete_topic(self) -> None:
        self.admin.delete_topics([self.topic])


if __name__ == "__main__":
    run_command(KafkaPythonClient)
