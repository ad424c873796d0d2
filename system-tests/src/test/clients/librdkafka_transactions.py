"""Copies `input` to `output` in transactions of one record, and aborts each first attempt."""

import sys

from confluent_kafka import Consumer, Producer, TopicPartition

TIMEOUT_SECONDS = 60


def copy_records(bootstrap: str, input_topic: str, output_topic: str, record_count: int) -> None:
    consumer = Consumer(
        {
            "bootstrap.servers": bootstrap,
            "group.id": output_topic,
            "auto.offset.reset": "earliest",
            "enable.auto.commit": False,
        }
    )
    consumer.subscribe([input_topic])
    producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": output_topic})
    producer.init_transactions(TIMEOUT_SECONDS)
    for _ in range(record_count):
        message = consumer.poll(TIMEOUT_SECONDS)
        offsets = [TopicPartition(input_topic, message.partition(), message.offset() + 1)]
        for end_transaction in (producer.abort_transaction, producer.commit_transaction):
            producer.begin_transaction()
            producer.produce(output_topic, message.value(), partition=0)
            producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata(), TIMEOUT_SECONDS)
            producer.flush(TIMEOUT_SECONDS)
            end_transaction(TIMEOUT_SECONDS)
    consumer.close()


copy_records(sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4]))
