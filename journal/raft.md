# Raft for the metadata shards

## Why our own

G6 says that a node with an old or empty disk catches up before it votes. Standard Raft assumes that a disk never forgets, so G6 changes
how every quorum is counted. A broker also hosts over a dozen groups within 100 MB and 24 threads, and the simulator must control time,
network and disk. Three libraries were measured first, with three processes on one 32-core machine and fsync on:

| | Ratis 3.3.1 | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
|---|---|---|---|
| Threads and resident memory, 32 idle groups, tuned | 210-234, 154-172 MB | 418-442, 1,325 MB | 14, 76 MB |
| Commits/s of 128 B, 256 in flight | 2,400-7,100 | 60,000-101,000 | 146,000-231,000, on a minimal log without checksums |
| Clock, executor and randomness can be injected | no | no | yes |

Only MicroRaft fitted, so it went through a fault simulation. That reproduced six defects: commits with 2 of 4 voters; a candidate that
counts itself although its log removes it; a pre-vote deadlock; two exceptions; and one round trip per entry for a new learner. The first two
lose data. A control run showed a seventh hazard: with an asynchronous log whose leader counts itself early, 68 of 500 seeds diverged.
MicroRaft also never refills a follower whose log has shrunk, which is the G6 case. We would have had to fork its quorum logic, so we wrote
the module. All seven cases are scripted tests.

## Restart rules

1. Each start of a replica has a random incarnation and is `RECOVERING`. Every reply carries the state in which it was sent.
2. A quorum is a majority of `RECOVERED` replies, or else replies from all voters that are not lost. Without the second form, a power loss
   on a majority would need an operator.
3. The leader appends `Rejoin(member, incarnation)`. The member is `RECOVERED` once that entry is committed and on its own disk.
   The cheaper rule, "caught up with a leader that has a heartbeat quorum", is unsafe: a vote that the member has forgotten can still elect
   a candidate. The committed entry makes that candidate's log too short.
4. Votes and responses are bound to the requester's incarnation, because a rolled-back candidate reuses a term.
5. A member is a broker id and a storage id. An empty disk is a new learner, and its former identity is lost.
6. Only the incarnation of a member's last `Rejoin` is `RECOVERED`. A paused process can [outlive a restored copy](bugs/operator5-superseded-process-resumes.md) of itself.

Safety needs rolled-back and lost members to be a minority of each configuration. The price: if two of three voters fail and only one
returns, the shard waits for the other or for `declare-lost`. Two additions narrow what happens beyond that assumption:

- **`INCOMPLETE`.** Treating detected damage as a rollback would let two damaged journals and a lagging third voter elect a leader without
  the committed entries. Silencing a damaged member would block the second quorum form after a power loss. It therefore replies, and is
  left out of the majority that this form also requires. If too few intact voters remain, the shard stays down; there is no override.
- **Vote floors.** A removed member that simply deleted its log could complete a quorum of an old configuration into which another member
  was rolled back. Its tombstone keeps the position of the removal, and it refuses candidates below that. The gossiped shard map supplies
  a second floor, because its `(term, revision)` is a committed position.

## Decisions

| Problem | Chosen | Rejected, by argument unless a number is given |
|---|---|---|
| A killed leader should cost no timeout | A closed connection is reopened at once. A refusal starts a pre-vote after 15 ms per rank. Each voter ends leader stickiness on its own refusal | A request flag that overrides stickiness: one follower behind a rejecting firewall could depose a healthy leader |
| Split votes | In the first pre-vote, the shorter log or the worse rank withdraws | The same in every round: the preferred voter may be unable to reach a quorum |
| Slow disks | Heartbeat responses never wait for an fsync, and the election timer stops while a vote is written | Holding all responses until the disk is synced turns a slow disk into elections |
| A leader's disk hangs | It commits with its followers, and transfers leadership to a healthy one | Stepping down unconditionally leaves no leader when brokers share a stalled disk |
| Torn write or damage in the last block | An unsynced end marker after each fsync, which the next block overwrites | A second fsync doubles commit latency. An appended marker can be lost while the next block survives, which looks like damage on all brokers after one power loss |
| Snapshot transfer | A fresh snapshot from memory | Sending the file needs a read path and can meet latent damage |
| Initialization | Single-decree Paxos over all live brokers, which must be a majority of the known ones | A fixed coordinator: views differ, and its crash leaves half a cluster. No protocol stops two disjoint sets of brokers that are each told to initialize |
| Replacing a voter | Add a learner, promote it, remove the old voter. A lost voter is removed before the promotion | Promoting first beside a lost voter: a second wipe of the same broker leaves 2 lost of 4 |

## Measurements

Six broker processes in three data centers, 16 shards, no client load, default settings, on one 32-core machine with a load average of
20 to 35 from other work. Failover is the time from a signal to both brokers of one data center until each shard that they led has a
leader with a committed entry.

| Signal | Three runs |
|---|---|
| SIGKILL | 72, 73 and 67 ms |
| SIGSTOP | 646, 630 and 604 ms |

Idle CPU misses its target of 1% per broker. One minute after the start, with 13 replicas per broker, the control loop used 2.5-2.7% of a
core. With a tenfold election timeout it used 1.1-1.3%, so ticks and heartbeats cost about 1.5%. One heartbeat per peer for all idle
groups has not been tried.

## Tests and the bugs that they found

`RaftSimulationTest` passed 100,000 seeds of 1,500 rounds with rollbacks, damage, lost members and membership changes.
`ShardHostSimulationTest`, which adds the journal, the transport and gossip, passed 1,000. `-Draft.seeds=N` sets both counts.

| Bug | Found by | Fix |
|---|---|---|
| A follower that campaigned on refusing a pre-vote kept its old leader into the new term, and then reported a second leader | A run of 20,000 Raft seeds, and independently the cluster simulator | A campaign drops the leader |
| A leader reached only a learner and was rolled back. An uncommitted promotion made one voter need that learner's vote, which the learner refused for its newer log. No member could win | 2 of 40,000 Raft seeds | A non-voter that refuses a pre-vote campaigns, without its own vote, and steps down after one commit |

24 bugs were planted in the source, one at a time. The scripted tests caught all 24, and 2,000 random seeds caught 13. The random runs
missed, among others, votes without an incarnation and the commit of an earlier term's entry, so their passing is weak evidence alone.
The second bug appeared after the simulation got runs with rare ticks, in which a deposed leader outlives check-quorum.
