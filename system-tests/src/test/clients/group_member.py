"""A group member with default settings. Usage: LIBRARY BOOTSTRAP GROUP TOPIC

Prints "PARTITION OFFSET" for each record, and "assigned" after each rebalance.
"""

import asyncio
import sys
from functools import partial


def print_assignment(*_: object) -> None:
    print("assigned", flush=True)


def print_record(partition: int, offset: int) -> None:
    print(partition, offset, flush=True)


def create_listener(base_class: type) -> object:
    methods = {
        "on_partitions_assigned": print_assignment,
        "on_partitions_revoked": lambda *_: None,
    }
    return type("Listener", (base_class,), methods)()


def run_librdkafka(config: dict[str, str], bootstrap: str, group: str, topic: str) -> None:
    from confluent_kafka import Consumer

    consumer = Consumer(
        config
        | {"bootstrap.servers": bootstrap, "group.id": group, "auto.offset.reset": "earliest"}
    )
    consumer.subscribe([topic], on_assign=print_assignment)
    while True:
        message = consumer.poll()
        if message.error():
            print(message.error(), file=sys.stderr)
        else:
            print_record(message.partition(), message.offset())


def run_kafka_python(bootstrap: str, group: str, topic: str) -> None:
    from kafka import ConsumerRebalanceListener, KafkaConsumer

    consumer = KafkaConsumer(
        bootstrap_servers=bootstrap, group_id=group, auto_offset_reset="earliest"
    )
    consumer.subscribe([topic], listener=create_listener(ConsumerRebalanceListener))
    for record in consumer:
        print_record(record.partition, record.offset)


async def run_aiokafka(bootstrap: str, group: str, topic: str) -> None:
    from aiokafka import AIOKafkaConsumer, ConsumerRebalanceListener

    consumer = AIOKafkaConsumer(
        bootstrap_servers=bootstrap.split(","), group_id=group, auto_offset_reset="earliest"
    )
    consumer.subscribe([topic], listener=create_listener(ConsumerRebalanceListener))
    await consumer.start()
    async for record in consumer:
        print_record(record.partition, record.offset)


if __name__ == "__main__":
    runners_by_library = {
        "LIBRDKAFKA_CLASSIC": partial(run_librdkafka, {}),
        "LIBRDKAFKA_CONSUMER": partial(run_librdkafka, {"group.protocol": "consumer"}),
        "KAFKA_PYTHON": run_kafka_python,
        "AIOKAFKA": lambda *arguments: asyncio.run(run_aiokafka(*arguments)),
    }
    runners_by_library[sys.argv[1]](*sys.argv[2:])
