# Idempotent KafkaJS stores records twice at a stop or decommission

**Status:** fixed in 0.4 by [the gateway](../gateway-produce.md).

**Found by:** the model-run check of the [fix of its lost records](kafkajs-planned-disconnect-loses-records.md).

**Symptom:** In three restarts and a decommission, producers with sequential sends stored up to eight records twice. Every send succeeded.

**Causes:** There are two.

1. When one broker closes, KafkaJS 2.2.4 retries the send at every broker that has not answered yet. That retry waits for the first request, and then takes the next sequences.
   With a round trip of 1.2 s to one broker, a client trace showed the same records acknowledged with sequences 2 and 3. A broker cannot tell that from a new send of equal records.
2. The broker stores a request that crosses the close if its connection has ever named several partitions. The retry of a record without a key goes to another partition.
   A producer of single records with an occasional larger send had no duplicate before that fix, and has one at some stops now.

**Not fixed because:** a request does not show whether its send had other parts. Refusing it loses its records if it had.

**Test:** None; both need the real client's retry.
