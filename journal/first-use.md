# First use and the upgrade from 0.1

A model that had written none of the code followed the README and docs in a fresh clone with an empty Maven cache. The first `cluster start` took 41 s.
The host was busy throughout (load 20 to 70 on 32 cores).

## What failed

| Finding | Change |
|---|---|
| `seglog consume --group`, with default options, skipped the 100 records that an added range had stored before its assignment, and committed past them. | `LATEST` applies only to the ranges that exist when a group first reads a topic. |
| Without a group, `consume` never read an added range. The manual stated this as a caveat. | It looks the topic up every second. |
| The security guide's first command failed in a checkout, where `security` is a module. Its password and key files were readable by all users. | It uses a new directory and `umask 077`. |
| `cluster init --shards 32` reported success on a cluster of 16 shards. | It fails. |
| The command line could not write a tombstone. | `produce --null-value` |
| Eighteen message types were in no format page, and ten metrics lacked their prefix or suffix. | Documented |

## Options for added ranges

- Making `EARLIEST` the command's default is the simplest, but changes what every new group prints.
- Starting at the member's start time depends on record timestamps, and misses a range that was added while no member ran.
- Treating every range without a commit as added, once any range has one, makes the second of two new members read the whole history.
- Chosen: each member decides once per topic, at its start. Where that is wrong, it delivers more records, never fewer. Without automatic commits, a missing
  offset proves nothing, so such a member still skips the records of a range that was added before it started.

Kafka consumers choose their own start, so `auto.offset.reset=latest` still skips such records, as it does on Kafka.

## The class path

`target/*` would have mixed the jars of two versions. Module jars now have no version in their name, and the scripts name one. A wrong guess: the build was
expected to overwrite the jars of running brokers. It replaces the files, so a running 0.1 cluster kept working across a pull and a rebuild.

## The rolling upgrade

Six brokers were replaced one at a time under four writers of about 480 records/s: the native clients of 0.1 and 0.2, and Kafka's Java client with both group
protocols. Each had a group of two members. Compaction, a quota and a default were then set, and the cluster was restarted one by one, stopped as a whole, and killed as a whole.

In each run no append failed, the log equalled the acknowledgements, and the groups received every record. Groups repeated uncommitted records during
the upgrade and after the two full stops, and none in the later rolling restart. In one of three runs, a KIP-848 consumer threw the
[known client race](../docs/using/client-limitations.md#consumers) once. A topic that 0.1 had written was compacted from 20,000 records to its 100 keys.

The split of the runtime package had made a 0.1 binary that calls `Environment.eventLoop()` fail with `NoSuchMethodError`, so those types moved back. Of 718
public signatures that client programs can reach, `Environment`'s constructor and `network()` differ.
