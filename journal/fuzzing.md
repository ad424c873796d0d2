# Fuzzing the parsers of 0.4

## Problem

Release 0.4 adds 37 message types, 5 link entries and several stored formats. A model-run reading compared them with what the fuzz tests reached.

| New since 2d039fad | Reached before | Added |
|---|---|---|
| Link entries, their checksum and the prefetcher | Only the entry header: random bytes never formed an `OPEN`, so no slot existed | `LinkFuzzTest` mutates every later entry type on an open slot. |
| Control batches | No | The same |
| Native requests for shards, backups, access and transactions | No: `ListenerFuzzTest` replays a client that sends none | `RequestFuzzTest` fills every client request from its descriptor. |
| Gateway, participant, survey and monitoring requests between brokers | No: every client of `KafkaFuzzTest` had a software name | The same, for 22 types, and `KafkaFuzzTest` through a gateway |
| Shard operations and commands, with registers | No | The same, as a broker |
| Kafka's transaction, ACL, SCRAM and quota APIs | Yes: `KafkaFuzzTest` takes its APIs from ApiVersions | |
| Bulk files, and version 4 of the catalog | The frame and index parsers, which are unchanged | `BulkFileTest` flips bits, mostly near the supplement. |
| Snapshots with registers, transactions and pending offsets; backup files | Truncations of one small snapshot | `SnapshotFuzzTest`, `BackupFileTest` |
| Tokens | The header, and SASL messages | Signed claims, and key sets |
| `deny` and `transactional-id` rules | No | `PolicyFilesFuzzTest` |
| Variables, `--set` and `kafka.listeners` | No | `SettingsFuzzTest` |

Not fuzzed: the values of registers and stored members beyond their snapshot records, `INSTALL_GENERATION`, `OPEN_REVERSE_CONNECTION`, a follower's acknowledgements, and responses and notices between brokers.
Random operations rarely pass the epoch checks of seals, commits and stored members, so those reach little more than their validation.
Apart from the acknowledgement's three fields, all these are protobuf messages, which only brokers write. A false one breaks the guarantees by design, so a test would have no oracle.

## Longer runs

One run each, on one core.

| Test | Inputs | Result |
|---|---|---|
| `LinkFuzzTest` | 60,000 frames | **A batch whose offset count was below 1 stopped the follower,** on the store's assertion. It now closes the connection. The frame needs a right checksum, so only a defective leader sends it. |
| `SettingsFuzzTest` | 1,000,000 values | **A path with an unpaired surrogate failed without naming its key.** It is now refused like an invisible character. |
| `RequestFuzzTest` | 25,000 client and 10,000 peer requests, 40,000 shard operations | Nothing |
| `KafkaFuzzTest`, `ListenerFuzzTest` | 45,000 direct requests and 30,000 through a gateway, 15,000 connections | Nothing |
| `SnapshotFuzzTest` | 300,000 states | No exhausted heap or stack; see below |
| `BulkFileTest` | 400 stores | No wrong batch |
| Jazzer, 40 s for each target | 87,000 policy files, 17,000 claims, 56,000 key sets, 306,000 token headers, 189,000 store files, 673,000 data frames | Nothing |

## Wrong guesses

- **A damaged snapshot looked as if it must fail with `MalformedDataException`.** Behind a right checksum, inconsistent records throw `IndexOutOfBoundsException`, some only when the state is encoded again.
  Validating every record was rejected: each caller already confines any such exception to the replica or the recovery, and a recovery encodes before it installs. The test therefore accepts those exceptions.
- **The first settings test called `BrokerConfig.loadSettings`,** which resolves the listener's host, so it looked up a random name. It now stops before that step.
- **`RequestFuzzTest` looked thorough, but a random delete removed its topic in the first rounds.** Counting the accepted operations showed it. Deletes now wait for the last fifth.
- `listen.host=0` gets an error that names `advertised.host`. That is the right remedy, so the test accepts it.
