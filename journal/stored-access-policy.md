# Storing users, rules and quotas

A new user meant copying two files to 4,000 brokers, and Kafka's tools had no API for it. A login must need no shard, a change must arrive within 2 s, and neither
an old disk nor lost shards may restore access. [The rules](../docs/internals/formats/access-policy.md) are the result. Only the chosen options were built; the others
were rejected by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What commits a change | One head register, which carries the changed documents until the next commit stores them | The principal's register alone: a writer that fails after its update tells nobody, so every broker would have to scan. Nothing would reveal a vanished deny rule either. The cost is that all commits are serial. |
| Distribution | Polling a parent in a tree: five small calls per second and broker, and 80 at an inner node, at any cluster size | A gossiped version: its delay has no bound, and it does not tell a broker that its copy is still current. Every broker polling the head: 20,000 reads per second at 4,000 brokers. |
| A copy on disk | None | It would serve after a restart of all brokers with two shards down, but cannot be told from an old disk. |
| Before the first copy | Only the file's administrators log in | Admitting all users of the files ignores stored deny rules. |
| Detecting loss | Shard generations in the head, and a sum of versions | An absent head also describes a new cluster. |
| Repair | The brokers' newest copy, if most have one | Any one copy: that of a long-isolated broker would undo revocations. |
| Tombstones | Dropped by a rewrite into a new epoch | Deleting registers: a delayed write of the previous version would revive one. |
| Checking a request | A hash lookup and a binary search in the principal's own rules | The former linear search, which a principal with 2,000 rules would pay on each append. |

## Measurements

Three TLS brokers with 16 shards and the client shared four cores of a host with a load average of 30 to 60. Each principal had ten prefix rules, and 100 had a password.
Kafka's Java admin client loaded 5,000 rules per request. A stored user then sent 2,000 single records, three times after a warm-up. The sizes ran in this order and did not alternate,
and the last ran after a restart, so only a large difference would show.

| Principals, rules | Load | One change | Describe all | Append p50, ms | Append p99, ms | Broker CPU per append, ms |
|---|---|---|---|---|---|---|
| 1, 10 | | 47 ms, on cold JVMs | 0.01 s | 4.13, 4.13, 4.13 | 9.2, 9.2, 45.4 | 1.9, 1.9, 2.1 |
| 5,000, 50,000 | 3.6 s | 7 ms | 0.23 s | 4.08, 4.10, 4.12 | 6.9, 6.8, 9.6 | 1.7, 1.7, 1.6 |
| 50,000, 500,000 | Not timed as a whole | 23 ms | 3.6 s | 4.09, 4.09, 4.09 | 4.9, 4.7, 4.9 | 1.9, 1.9, 1.8 |

Brokers with 2 GiB refused further principals when the policy took 58 MB, at about 35,000, because three brokers hold all registers. The last row therefore used 3 GiB and
`metadata.state.bytes=1GiB`. With full registers, a removal and a deny rule for an existing principal still succeeded.

In the simulator, a change reaches 20 brokers within 2 s, also when the root has just been cut off. No larger cluster was run.

## What went wrong

- `all cluster` in an existing file would have gained Kafka's permission to create any topic. A file's rule now keeps its earlier meaning.
- A test polled with new producers until a deleted user's login failed, and once hung. A producer had logged in before the change arrived, and Java's then
  repeats the failing login for its queued batch until the delivery timeout. The test now waits the promised 2 s and tries once.

## Independent check

| Found | Change |
|---|---|
| `alter` on the cluster in a file of 0.3 could grant itself every topic, and `describe` could list all users and rules | A file's rule needs the matching rule on `topic *`. A new permission was rejected: no existing file would hold a first administrator. |
| `deny describe` did not stop reads and writes by topic id, although the manual said so | It denies both. |
| A cluster that used only files admitted no user after a restart of all brokers during a shard outage, unlike 0.3 | A gossiped setting records the first change. If most brokers answer and none has it, the policy is empty. One broker's disk does not suffice, since it may be old. The price: a majority of disks from before the first change, with all other brokers down, ignores stored deny rules. |
| A starting broker told a stored user with `alter` on the cluster in the file that its password was wrong | It defers the login. |
| One addition that full registers refused failed every removal of its batch | The writer repeats the batch without the refused growth. |
| Listing all ACLs filtered them in one task, with unaccounted memory | Slices of about 1,000 rules, and a reservation. Grouping by principal and encoding the response are still one task each. 50,000 rules take 247 to 378 ms in four calls. |

The rest ran on three TLS brokers whose files and data came from 0.3. A deny rule ended the subscriptions of native clients of 0.3 and 0.4. Deny rules for
`oauth:SUBJECT`, `oauth:*` and `*` stopped a token's producer within 100 ms. A client id with 200,000 bytes per second read 1.2 MB in 6 s. In the simulator, six seeds
covered writers during a rewrite, and old disks that return after the recovery of two shards.

At seed 5, `StoredPolicyTest` found no broker loaded with one shard down. The test was wrong: a stopped broker was also a voter of a second shard, which by G6 waits for it
after a restart of all voters. It now stops voters of one shard only, and the lockout is a known issue.

Not checked: more than 20 brokers, the loss of all three acceptors with outdated shard maps, the reserve for deny rules, and the audit log beyond the existing tests.

## Old disks, again

A majority of disks from before the first change took the empty policy as a copy, and kept it. Brokers with current disks that started later adopted it from that majority. So deny rules
lapsed on all brokers, also for the shards that had returned, for as long as the head was unreadable. The empty policy is now an assumption, which no peer gets, and which the gossiped setting withdraws.

That left a login while only old disks run: three of five brokers, one of them a voter, admitted a user whom a stored rule denied. We had argued that no rule can tell them from a cluster that uses only files.
That holds only while no shard has a quorum. Both runs then have the same disks and messages, so a broker must admit in both or in neither. But no topic is served then either, so refusing costs only
the metrics of users who are no administrators. A shard that has a quorum is current by G6, and so can answer the question, if every shard is told before the first change.

| Option | Assessment |
|---|---|
| A flag in every initial shard, read from any one (chosen) | It closes the hole, and a cluster without a policy works while any such shard does. The first change needs all of them. |
| A flag in all shards but one, read from two | The first change would survive an outage, but a cluster without a policy would lock its users out with one shard left. |
| An answer of every broker | The head is unreadable only if a broker is down, so every such outage would lock the users out. |
| A setting that enables stored rules | Off by default, it fails Kafka's tools. On by default, it locks out clusters that never use it. |
| No stored deny rule for the users of the files | An empty policy would then grant nothing extra, but `deny *` would not mean everyone. |

A recovered shard may have lost the flag, so its answer counts only if the head is lost as well, and no other shard has the flag. Without that exception, a cluster whose only shard was
ever recovered, also under 0.3, would admit nobody until `access restore`. Its price is the loss of deny rules when an operator recovers the shards with data loss while only old disks run.
`LoginDuringOutageTest` asserted the admission on old disks, and now asserts the refusal.

A later test with real brokers confirmed both costs. The exception also applies with a backup from after the deny rule, because a recovered shard discards its registers.
And a child of a split stores no flag: if only such shards have all their voters after a restart of all brokers, the users of the files are refused, also without a stored policy.
