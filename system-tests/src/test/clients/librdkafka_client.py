"""Drives librdkafka through confluent-kafka, with an idempotent producer."""

from collections.abc import Iterable, Iterator
from functools import cached_property

from client_command import PARTITION_COUNT, TOPIC_CONFIG, run_command
from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic


def check_delivery(error: KafkaError | None, _: Message) -> None:
    if error:
        raise KafkaException(error)


class LibrdkafkaClient:
    def __init__(self, bootstrap: str, topic: str) -> None:
        self.config = {"bootstrap.servers": bootstrap}
        self.topic = topic

    @cached_property
    def admin(self) -> AdminClient:
        return AdminClient(self.config)

    @cached_property
    def consumer(self) -> Consumer:
        return Consumer(self.config | {"group.id": self.topic, "auto.offset.reset": "earliest"})

    def create_topic(self) -> None:
        topic = NewTopic(self.topic, PARTITION_COUNT, 3, config=TOPIC_CONFIG)
        self.admin.create_topics([topic])[self.topic].result()

    def get_segment_bytes(self) -> str:
        resource = ConfigResource("topic", self.topic)
        return self.admin.describe_configs([resource])[resource].result()["segment.bytes"].value

    def produce_values(self, partition: int, codec: str, values: Iterable[bytes]) -> None:
        # batch.size is below segment.bytes, so that a backlog still spans several segments.
        options = {"compression.type": codec, "enable.idempotence": True, "batch.size": 131072}
        producer = Producer(self.config | options)
        for value in values:
            producer.produce(self.topic, value, partition=partition, on_delivery=check_delivery)
        producer.flush()

    def consume_records(self) -> Iterator[tuple[int, int, bytes]]:
        self.consumer.subscribe([self.topic])
        while True:
            message = self.consumer.poll()
            check_delivery(message.error(), message)
            yield message.partition(), message.offset(), message.value()

    def commit_and_leave(self) -> None:
        self.consumer.close()

    def delete_topic(self) -> None:
        self.admin.delete_topics([self.topic])[self.topic].result()


if __name__ == "__main__":
    run_command(LibrdkafkaClient)
