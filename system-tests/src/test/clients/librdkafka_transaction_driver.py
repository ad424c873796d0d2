"""Runs one command per input line on a transactional producer or a consumer, and prints one result line."""

import sys

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

TIMEOUT_SECONDS = 20


class Driver:
    def __init__(
        self, bootstrap: str, security_directory: str, transactional_id: str, transaction_timeout_millis: int
    ) -> None:
        self.config = {"bootstrap.servers": bootstrap, "log_level": 0, "reconnect.backoff.max.ms": 1000}
        if security_directory:
            self.config |= {
                "security.protocol": "SSL",
                "ssl.ca.location": f"{security_directory}/ca.pem",
                "ssl.certificate.location": f"{security_directory}/admin.pem",
                "ssl.key.location": f"{security_directory}/admin.pem",
            }
        self.producer_config = self.config | {
            "transactional.id": transactional_id,
            "transaction.timeout.ms": transaction_timeout_millis,
            "socket.timeout.ms": 2000,
            "request.timeout.ms": 2000,
            "linger.ms": 1,
        }
        self.group_metadata = Consumer({"group.id": transactional_id, "log_level": 0}).consumer_group_metadata()
        self.producer = Producer(self.producer_config)
        self.offsets: dict[bytes, int] = {}

    def run_command(self, command: list[str]) -> str:
        match command:
            case ["initialize"]:
                self.producer.purge()
                self.producer = Producer(self.producer_config)
                self.producer.init_transactions(TIMEOUT_SECONDS)
            case ["begin"]:
                self.producer.begin_transaction()
            case ["send", topic, partition, key, value]:
                self.producer.produce(topic, value, key, partition=int(partition), on_delivery=self.record_offset)
            case ["flush"]:
                self.producer.flush(TIMEOUT_SECONDS)
                offsets, self.offsets = self.offsets, {}
                return " ".join(f"{int(value)} {offset}" for value, offset in offsets.items())
            case ["offset", topic, offset]:
                positions = [TopicPartition(topic, 0, int(offset))]
                self.producer.send_offsets_to_transaction(positions, self.group_metadata, TIMEOUT_SECONDS)
            case ["commit"]:
                self.producer.commit_transaction(TIMEOUT_SECONDS)
            case ["abort"]:
                self.producer.abort_transaction(TIMEOUT_SECONDS)
            case ["read", topic, partition, isolation]:
                return self.read_partition(TopicPartition(topic, int(partition), 0), isolation)
            case _:
                raise ValueError(f"command={command} is unknown")
        return ""

    def record_offset(self, error: KafkaError | None, message: Message) -> None:
        if error is None and message.offset() is not None:
            self.offsets[message.value()] = message.offset()

    def read_partition(self, partition: TopicPartition, isolation: str) -> str:
        """Returns the value and offset of each record up to the end of the partition."""
        consumer = Consumer(
            self.config
            | {
                "group.id": "reader",
                "isolation.level": isolation,
                "enable.auto.commit": False,
                "enable.partition.eof": True,
                "fetch.wait.max.ms": 50,
            }
        )
        consumer.assign([partition])
        pairs: list[str] = []
        while (message := consumer.poll(3 * TIMEOUT_SECONDS)) is not None and message.error() is None:
            pairs.append(f"{int(message.value())} {message.offset()}")
        consumer.close()
        if message is None or message.error().code() != KafkaError._PARTITION_EOF:
            raise KafkaException(f"partition={partition} has no end after {len(pairs)} records")
        return " ".join(pairs)


driver = Driver(sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4]))
for line in sys.stdin:
    try:
        print("ok", driver.run_command(line.split()), flush=True)
    except KafkaException as exception:
        print("error", exception, flush=True)
