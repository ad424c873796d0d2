"""The command line that ForeignClientsTest uses to drive a Python Kafka client."""

import sys
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Protocol

PARTITION_COUNT = 4
TOPIC_CONFIG = {"segment.bytes": "262144"}
SEND_INTERVAL_SECONDS = 0.005


class Client(Protocol):
    """The operations of one client library on one topic, which also names the group."""

    def create_topic(self) -> None: ...

    def get_segment_bytes(self) -> str: ...

    def produce_values(self, partition: int, codec: str, values: Iterable[bytes]) -> None: ...

    def consume_records(self) -> Iterator[tuple[int, int, bytes]]:
        """Yields the partition, offset and value of each record, as a group member."""

    def commit_and_leave(self) -> None: ...

    def delete_topic(self) -> None: ...


def read_paced_values() -> Iterator[bytes]:
    for line in sys.stdin.buffer:
        time.sleep(SEND_INTERVAL_SECONDS)
        yield line.rstrip(b"\n")


def print_records(client: Client, last_value: str) -> None:
    """Prints records until each partition has delivered last_value."""
    finished_partitions: set[int] = set()
    for partition, offset, value in client.consume_records():
        print(partition, offset, value.decode())
        if value.decode() == last_value:
            finished_partitions.add(partition)
        if len(finished_partitions) == PARTITION_COUNT:
            break
    client.commit_and_leave()


def run_command(create_client: Callable[[str, str], Client]) -> None:
    bootstrap, topic, *command = sys.argv[1:]
    client = create_client(bootstrap, topic)
    match command:
        case ["create"]:
            client.create_topic()
            print(client.get_segment_bytes())
        case ["produce", partition, codec]:
            client.produce_values(int(partition), codec, read_paced_values())
        case ["consume", last_value]:
            print_records(client, last_value)
        case ["delete"]:
            client.delete_topic()
        case _:
            sys.exit(f"unknown command={command}")
