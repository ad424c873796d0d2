"""The kafka-python side of ClientLimitationsAcceptance. Usage: SCENARIO BOOTSTRAP TOPIC.

Each step waits for a line of standard input, and prints one line.
"""
import select
import sys

from kafka import KafkaConsumer, TopicPartition


def create_consumer(bootstrap: str, topic: str, timeout_ms: int) -> KafkaConsumer:
    consumer = KafkaConsumer(bootstrap_servers=bootstrap, auto_offset_reset="earliest", metadata_max_age_ms=200,
                             consumer_timeout_ms=timeout_ms)
    consumer.assign([TopicPartition(topic, 0)])
    return consumer


def read_offsets(bootstrap: str, topic: str) -> None:
    consumer = create_consumer(bootstrap, topic, 5000)
    while True:
        print([record.offset for record in consumer])
        input()


def read_offsets_after_pause(bootstrap: str, topic: str) -> None:
    """Iterates until the first line, and again after the second, so that responses can queue up in between."""
    consumer = create_consumer(bootstrap, topic, 500)
    offsets: list[int] = []
    while not select.select([sys.stdin], [], [], 0)[0]:
        offsets += [record.offset for record in consumer]
    input()
    print("paused")
    input()
    print(offsets + [record.offset for record in consumer])


globals()[sys.argv[1]](*sys.argv[2:])
