"""Deletes a topic with a short timeout, and prints whether the call failed."""

import sys

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient

TIMEOUT_SECONDS = 3

bootstrap, topic = sys.argv[1:]
admin = AdminClient({"bootstrap.servers": bootstrap})
admin.list_topics()
try:
    admin.delete_topics([topic], request_timeout=TIMEOUT_SECONDS)[topic].result()
    print("deleted")
except KafkaException:
    print("failed")
