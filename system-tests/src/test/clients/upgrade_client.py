"""UpgradeClient.java for librdkafka. Usage: LIBRARY BOOTSTRAP TOPIC PARTITION_COUNT"""

import itertools
import sys
import time

from confluent_kafka import Consumer, KafkaError, Message, Producer

SEND_INTERVAL_SECONDS = 0.02


def print_delivery(error: KafkaError | None, _: Message) -> None:
    print(error or "acknowledged", flush=True)


def run_client(bootstrap: str, topic: str, partition_count: int) -> None:
    config = {"bootstrap.servers": bootstrap}
    producer = Producer(config | {"enable.idempotence": True})
    consumer = Consumer(config | {"group.id": topic, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    for value in itertools.count():
        for partition in range(partition_count):
            producer.produce(topic, str(value), partition=partition, on_delivery=print_delivery)
        time.sleep(SEND_INTERVAL_SECONDS)
        producer.poll(0)
        while (message := consumer.poll(0)) is not None:
            if message.error():
                print(message.error(), file=sys.stderr)
            else:
                position = f"{message.partition()} {message.offset()}"
                print("read", position, message.value().decode(), flush=True)


if __name__ == "__main__":
    run_client(sys.argv[2], sys.argv[3], int(sys.argv[4]))
