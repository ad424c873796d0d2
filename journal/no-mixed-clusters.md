# No clusters with brokers of two releases

## Problem

17 of the 82 known issues of 0.3 named an earlier release, and seven of the losses and wrong answers existed only beside one. 39 lines tested a peer's version,
and each new protocol would have added more. An upgrade that stops all brokers removes that state space, at the price of an outage.

## Keeping the releases apart

Earlier brokers cannot be changed, and check no version in `Hello`. A caller sends its frames right behind the `Hello`, so a refusal by 0.4 alone is too late for its own calls.

| Option | Result |
|---|---|
| Refuse in gossip only | Tried in 0.3 and reverted in `74db11e0`: the refused voter still won elections. |
| Wait for an answer to `Hello` | Rejected on paper: one more round trip on every connection. |
| Change `cluster_id` | Rejected on paper: the answer `WRONG_CLUSTER` would not tell an earlier release from another cluster. |
| **Send the complement of `service`** | Every earlier release refuses it after checking the cluster id, and before it reads another frame. 0.4 recognizes the text of that refusal, which can no longer change. |

0.4 answers an old `Hello` with `WRONG_CLUSTER`, because a starting broker of 0.1 to 0.3 logs that message at once, and others only at every hundredth failure.
Datagrams have version 2. I feared that a stray broker would pass `WRONG_CLUSTER` on to its clients as a final error. With a stray of 0.3 or 0.1 as the first of three bootstrap addresses,
all 24 commands and kcat runs succeeded, within 3.3 s. A `cluster status` that a stray of 0.1 answered showed the view of an isolated broker.

## A start that comes too early

Opening a store of 0.1 or 0.2 upgrades it, and 0.3 cannot read the commands and snapshots of 0.4. So `identity` gets version 2, which earlier releases refuse, and `UpgradeCheck` runs before that write.

| Rule | Result |
|---|---|
| Fail whenever an old peer answers | A stray broker could block every restart, and the rest of an upgrade. |
| Wait forever | No failing start for the operator to see. |
| **Only for an old directory: wait 10 s, then fail, unless a peer of 0.4 answers** | On a secured cluster of 0.3, no file's size or time changed, and 0.3 started on the directory again. |

If no peer answers, the start proceeds and cannot be undone. That broker then is a partition of its own, which is safe.

## The id of a cluster of 0.1

| Option | Result |
|---|---|
| Derive the id from `raft/plan` | Rejected on paper. Later brokers store no plan, and all founders may be gone. A cluster that 0.2 has partly upgraded may have committed a random id that a stopped broker never saw. Each fallback gave a race that splits one cluster for good. |
| Shard 0 commits a random id; until then, only known storage ids are admitted, as in 0.3 | Two clusters that knew each other's brokers merged in 3 of 3 seeds. |
| **The same, but unequal plan hashes refuse, and an empty directory waits for the final id** | 0 of 3. An empty directory could otherwise learn both member tables. |

My first test of that case could not initialize: `cluster init` needs a majority of the known brokers, so it takes 3 of 5 and then 4 of 7.
What remains: a broker without a plan adopts the wrong id if it still has none when a broker of the other cluster, whose storage id it knows, contacts it. Its directory has no further evidence.

## A copy of the disk that ran during an absence

The audit restarted only if gossip showed the copy's record. That had never been reproduced, because it needs an original whose record version exceeds the copy's.
With 100 unseen state changes it reproduces, and also without any pause, by a partition alone. A pause detector would therefore have fixed half of it.
`AbsenceDetector` restarts the audit at the first datagram after 20 ticks without one. That costs one digest request per shard.

`seglog server --restored` creates the marker that `CopyDetector` would have. Without the option, an overwrite that keeps every attribute and the tail leaves no evidence; only reading all data at each start would find it.

## Measurements

`dev/check-upgrade`: three brokers and four clients on four cores of a busy host, 1,200 records/s, one run a row. No send failed, and no record was lost or stored twice.

| From | Stop | Start | Longest pause of appends, by client | Of reads | Records read again, by group |
|---|---|---|---|---|---|
| 0.3 | 5.7 s | 6.4 s | 6.0 to 7.4 s | 6.0 to 8.7 s | 248 to 1,299 |
| 0.3, with group state in shards | 6.0 s | 5.9 s | 6.7 to 7.4 s | 7.0 to 13.5 s | 100 to 1,494 |
| The same, killed | 0.1 s | 5.4 s | 5.8 s | 6.2 to 6.9 s | 158 to 1,436 |
| 0.2 | 5.6 s | 4.7 s | 5.1 to 5.3 s | 5.5 to 6.3 s | 134 to 1,392 |
| 0.1 | 5.4 s | 6.0 s | 6.4 to 6.5 s | 6.6 to 8.1 s | 661 to 9,959 |
| 0.1, with group state in shards | 5.7 s | 7.2 s | 7.0 to 7.8 s | 8.1 to 8.9 s | 201 to 10,848 |
| 0.1, killed | 0.1 s | 5.5 s | 5.5 to 6.5 s | 5.4 to 7.6 s | 420 to 4,134 |

**A miss:** groups read their uncommitted records again. No earlier release stores the members of a group with topics, so each must join again, and its last commit is refused.
Accepting commits of unknown members would let a fenced one overwrite its successor's. The script checks that nothing below a committed offset returns; the three runs with group state in shards had that check.
The large counts from 0.1 start at commits that were already up to 36 s old before the stop; I did not find out why 0.1 had no later ones.

With 1.2 GB per broker of 0.3, killed, the start took 6.2 s, and a broker's process read 68 MB and wrote 5 MB, including its jars.

## Tests that were replaced or deleted

| Test | Now |
|---|---|
| The reproduction `operator-upgrade-blocks-voter-replacement`, the only one with two releases | `dev/check-upgrade 0.1` adds two brokers after the upgrade, and declares two others lost in turn while every record is checked. |
| `ReleaseAdmissionTest`, `FirstReleaseExclusionTest`, `EarlierReleaseStatusTest` | `EarlierReleaseTest`, `DisseminationTest.ignoresExclusionInDatagramOfEarlierRelease` |
| `SecondInitializationTest.admitsNewBrokerWhileClusterHasNoId` | `admitsNewBrokerOnceClusterHasId` |
| `ChangedAddressTest.auditsPausedBrokerThatResumesAfterItsCopyHasRun` | `auditsAbsentBrokerThatResumesAfterItsCopyHasRun`: three cases, and 15 s instead of 30 s |
| `UpgradedTopicResetTest` | The same cases; the topic's command is applied with version 3 |
| `TopicAdminTest`'s invalid config | An unknown policy; `compact` was refused only beside 0.1 |
| `DisseminationTest`'s mutated datagrams | They carry the initialization id 1, because a new broker now ignores the id 0 |
| `CommandVersionTest`, `KafkaMixedReleaseTest`, `AssessorSelectionTest`, `check-group-moves --upgrade-from`, and one case each of `KafkaJsProducerTest`, `KafkaProducerTest`, `KafkaRenumberingTest`, `RetriedBatchMemoryTest`, `ShardLeaderTest`, `ShardFailoverTest`, `CompactionCommandsTest`, `DeduplicationTest` and `FullFollowerRecoveryTest` | Deleted with the code for mixed clusters |

## A model-run check

### `latest` members skipped records

Three librdkafka groups with default settings (eager, cooperative and static) read two idle topics of four ranges, one empty and one with an earlier record in each range.
The producer began during the outage, with 10 records/s per range. The table has the most that a group skipped in one range, from one run each.

| From | Empty ranges | Ranges with an earlier record |
|---|---|---|
| 0.3, before the fix | 129 | 129 |
| 0.3 | 0 | 93 |
| 0.2 | 0 | 146 |
| 0.1 | 0 | 128 |

| Option | Assessment |
|---|---|
| **Before its first batch of version 5, a shard stores the empty ranges of each entry with `has_members`** | Chosen. That batch precedes every append to such a range, and needs no coordinator. `UpgradedStartsTest` |
| Import `groups.hints` | Not built. It holds no position and no member of a group with topics, only marks of deleted topics, and may be stale. |
| Store the end of the other ranges | Not built. An `earliest` member that has not committed yet would skip their records. |
| Store their first offset | Not built. A `latest` group would process the whole history. |
| Accept an unknown member's commit until the group has a member | Not built. No stored state tells a current member from a fenced one, and a member whose heartbeat fails first commits nothing. |

**A miss:** a `latest` member still skips records in a range with earlier records and no commit, and all groups still read their uncommitted records again. The upgrade page has the workarounds.

### What held

| Check | Result |
|---|---|
| 160,425 batches that the state tests and three simulator tests of 0.3 applied, with versions 1 to 4, replayed by 0.4 | The same outcome for each command. Equal states at all 65,808 comparisons, also when restored from the previous snapshot of 0.3. The random test's changes outside of commands were disabled. |
| `dev/check-upgrade` with `0.3 --kill`, `0.2 --kill` and `0.1` | Passed |
| Five brokers of 0.2, two of them upgraded to 0.3 | No record of an idempotent librdkafka producer lost or duplicated, here and in the next two rows |
| Five brokers of 0.1 or 0.3, of which one never starts again | Appends wait, the status names the broker, and `declare-lost` ends the wait. |
| Five brokers of 0.1 or 0.3, one disk wiped during the stop | It healed without an operator, after a start of 78 or 71 s. |
| A pause of 3.5 s, twice | `/readyz` failed for 0.2 s. The longest gap between acknowledgements after the pause was 43 ms. |
| Two clusters of 0.1 with one `cluster.id` and one topic name, started as 0.4 with each other's seeds | They stayed apart, each healthy and with its own 200 records. |

Two deleted cases of `ReleaseAdmissionTest` also covered this release, and are back in `BrokerIdentityTest`: a broker that is declared lost while it runs, and one that restarts after its removal.
The two deleted tests of batches that 0.1 had let overtake have no replacement; see the [open leads](open-leads.md).
