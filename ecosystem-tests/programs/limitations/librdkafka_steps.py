"""The librdkafka side of ClientLimitationsAcceptance. Usage: SCENARIO BOOTSTRAP TOPIC.

Each step waits for a line of standard input, and prints one line.
"""
import sys
import time
from threading import Thread

from confluent_kafka import Consumer, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient


def delete_topic(bootstrap: str, topic: str) -> None:
    admin = AdminClient({"bootstrap.servers": bootstrap})
    admin.delete_topics([f"{topic}-absent"])[f"{topic}-absent"].exception()  # Connects to the controller.
    print("connected")
    input()
    try:
        admin.delete_topics([topic], request_timeout=0.3)[topic].result()
        print("deleted")
    except KafkaException as error:
        print(error.args[0].name())
    input()


def reset_offset(bootstrap: str, topic: str) -> None:
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": topic, "enable.auto.commit": False})
    consumer.committed([TopicPartition(topic, 0)], timeout=60)
    consumer.commit(offsets=[TopicPartition(topic, 0, 5)], asynchronous=True)
    print("sent")
    input()


def subscribe_to_absent_topic(bootstrap: str, topic: str) -> None:
    """Prints the first offset that it reads of TOPIC-new."""
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": topic, "auto.offset.reset": "latest",
                         "topic.metadata.refresh.interval.ms": 30_000})
    consumer.subscribe([topic, f"{topic}-new"])
    while not consumer.assignment():
        consumer.poll(0.1)
    print("assigned")
    while (message := consumer.poll(1)) is None or message.error():
        pass
    print(message.offset())


def consume_batch_across_rebalance(bootstrap: str, topic: str) -> None:
    """Prints the offsets that two members get. The second joins while the first waits for a full batch."""
    config = {"bootstrap.servers": bootstrap, "group.id": topic, "auto.offset.reset": "earliest",
              "heartbeat.interval.ms": 200}
    offsets: list[int] = []

    def consume_batch(consumer: Consumer, timeout_seconds: int) -> None:
        consumer.subscribe([topic])
        offsets.extend(message.offset() for message in consumer.consume(100, timeout_seconds))

    first, second = Consumer(config), Consumer(config)
    thread = Thread(target=consume_batch, args=(first, 20))
    thread.start()
    while first.position([TopicPartition(topic, 0)])[0].offset < 10:
        time.sleep(0.1)
    consume_batch(second, 10)
    thread.join()
    print(offsets)


globals()[sys.argv[1]](*sys.argv[2:])
