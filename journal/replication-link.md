# The replication link

## Problem

In 0.3 a connection to a follower was never resumed. Its loss took that follower out of every segment for good, so a data center outage sealed each
active segment 2.6 times, mostly after the return. With 21 brokers, 128 shards and 70% busy cores, that saturated the cores for 71 s. Only the third
of the segments that lose their leader need a seal. [The rules](../docs/internals/replication-link.md) state the result; this file has the choices.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What holds the missed bytes? | The leader's store. A held link buffers nothing, and a catch-up reads by offset. | TCP's buffers, as in a prototype: the kernel reset those connections after 14 s. A replay log per link grows with the outage. |
| How does the leader learn where to resume? | The handshake lists each replica's end offset, about 12 bytes per segment. | One position in the link's stream needs the order of all batches since then, which is that replay log. |
| What is the unit of the sole-follower mark? | The segment: 5 bytes in an ordinary frame | The follower pair. A link carries segments of several pairs, one follower can fence one segment, and segments catch up at different times. |
| What waits for the leader's sync? | Whole frames, in link order | Single batches, which need a second copy of each and a queue per segment. The cost is that other segments of that link wait too; they have another follower. |
| Who may use the mark? | Only the marked follower, for its own recovery | A flag in the fence response. The other follower needs the marked one's reply anyway, and those two are a quorum without it. |
| May the leader repeat an `OPEN`? | Only above the last open sequence that the follower reports | Always: a follower that had fenced and deleted the replica would accept it again. Never: a surviving broker opens its recovered ranges in the 1.5 s before the hold, and all would roll again. |
| Does a new link wait for its handshake? | Yes, one round trip per link | Frames behind the handshake. A delayed first connection could then replay entries after a later one. |
| What counts toward a commit? | Three durable offsets per segment | A replica mask per batch, which a catch-up cannot set because its batches have committed long ago |
| What if both followers are lost? | The leader seals, as before | Waiting for either. The followers have then most likely recovered the segment, and clients must be sent away. |
| Does a lost link use the mark too? | Yes | Without it, a restart of one follower and then the leader's failure block the range. |

A follower that has forgotten a link cannot tell it from a new one. So a stream that has processed no `OPEN` answers with the leader's own sequence, which
marks every earlier opening as fenced. A first design let the first handshake record that sequence; a delayed handshake could then have lowered it.

The model has no concurrent recoveries, and they break its rule: another recovery can copy a batch from the other follower to the marked one, which then holds more
than the leader has synced. A copied batch therefore clears the mark.
