# Topic names and deletions on the data disks

## Problem

A recovery from a backup or a lagging voter found later topics only by their ids. After a restart of their brokers, such a topic became `recovered-ID-0`, and lost its empty last ranges, which remaps keys.
A topic that was deleted after the source returned. Both facts were only in the lost log.

## Options

| Where | Assessment |
|---|---|
| In the store's catalog, with each replica | Not built. It changes the formats of the catalog and the frames, and keeps up to 249 bytes of name per replica in the heap. |
| One atomic file per data loop | Not built. Each new topic would rewrite all names, which must then be in the heap. |
| A register per topic | Not built. A creation would depend on other shards, and a cluster with one shard would gain nothing. |
| **An append-only file per data loop** | Chosen. The heap holds 16 KiB of fingerprints and the unwritten entries. |

A name is written after its segment has opened, so no append waits. It is lost only if all replicas of all the topic's segments stop within about 500 ms, and the shard is lost before the next roll.

A tombstone deletes a topic in a recovery, so it must be proof. It is sent when the removal has been applied, which follows its commit. But a recovery that did not see it may have restored the topic, and clients may have written it since.
A tombstone therefore counts only in the generation that wrote it. Even then, the replicas that remain are kept until `resume-cleanup --delete-unlisted`.

A stored name has the same danger, which I first overlooked. It gives the name to a later topic, and so removes the source's topic of that name, which an earlier recovery may have restored. The name's epoch must now exceed
every epoch of that topic, and not only its first (`RecoveryEvidenceTest.replacesNoRestoredTopicByItsUnlistedSuccessor`).

## Cost

One thread per data loop. While segments of new topics open, or topics are deleted, a loop has about two more fsyncs per second, each of at least 4 KiB. A deletion sends five notices, which are batched by broker.
A loop with more than 2,048 topics writes most names again at each roll, about 60 bytes each.

## What remains

- A topic whose segments were all opened by release 0.4, or whose only running copies come from repairs, has no stored name.
- Ranges that were added after the topic's last opening are known only while a leader has them in memory.
- A tombstone is sent once. It is lost if the shard's leader fails at that moment.

## Tests

`RecoveryEvidenceTest.keepsNameAndRangeCountOfLaterTopicAfterRestarts` and `revivesNoTopicThatWasDeletedAfterBackup` were expected to fail. The second one now waits a second for the notice.
`keepsDeletedTopicThatEarlierRecoveryHasRestored` covers the old tombstone, and `TopicLogFileTest` the file. The two tests of unnamed topics delete the logs first, and `ShardBackupCommandTest` requires the real name.
