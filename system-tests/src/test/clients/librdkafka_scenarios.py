"""Fault scenarios for librdkafka. Usage: SCENARIO BOOTSTRAP TOPIC..."""

import sys

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from librdkafka_client import check_delivery


def produce_value(producer: Producer, topic: str, value: str) -> None:
    producer.produce(topic, value, partition=0, on_delivery=check_delivery)
    producer.flush()


def produce_across_failure(config: dict, topic: str) -> None:
    producer = Producer(config | {"enable.idempotence": True, "batch.num.messages": 1})
    for value in ["first", "second", "third"]:
        producer.produce(topic, value, partition=0)
    producer.flush()
    produce_value(producer, topic, "fourth")


def produce_across_recreation(config: dict, topic: str) -> None:
    admin = AdminClient(config)
    producer = Producer(config | {"enable.idempotence": True})
    produce_value(producer, topic, "old")
    admin.delete_topics([topic])[topic].result()
    admin.create_topics([NewTopic(topic, 1, 3)])[topic].result()
    produce_value(producer, topic, "new")


def consume_during_outage(config: dict, healthy_topic: str, affected_topic: str) -> None:
    """Prints the error of a lookup of affected_topic, after reading healthy_topic without one."""
    consumer = Consumer(config | {"group.id": healthy_topic, "auto.offset.reset": "earliest"})
    consumer.subscribe([healthy_topic, affected_topic])
    message = consumer.poll()
    check_delivery(message.error(), message)
    print(message.topic())
    print(consumer.list_topics(affected_topic).topics[affected_topic].error.name())


def revoke_during_offset_fetch(config: dict, healthy_topic: str, affected_topic: str) -> None:
    """Changes the assignment as a cooperative rebalance does, and prints the topic that starts."""
    consumer = Consumer(config | {"group.id": affected_topic, "auto.offset.reset": "earliest"})
    affected_partition = TopicPartition(affected_topic, 0)
    consumer.incremental_assign([TopicPartition(healthy_topic, 0), affected_partition])
    assert consumer.poll(1) is None
    consumer.incremental_unassign([affected_partition])
    message = consumer.poll()
    check_delivery(message.error(), message)
    print(message.topic())


if __name__ == "__main__":
    scenario, bootstrap, *topics = sys.argv[1:]
    scenarios = [
        produce_across_failure,
        produce_across_recreation,
        consume_during_outage,
        revoke_during_offset_fetch,
    ]
    run_scenario = {function.__name__: function for function in scenarios}[scenario]
    run_scenario({"bootstrap.servers": bootstrap}, *topics)
