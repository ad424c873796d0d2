# Security and tenant isolation

Many teams share a cluster, so every listener needs authentication and access rules. Two constraints shaped the design: a dead shard must not
lock anyone out of other topics (G4), and appends, subscriptions and reads name a topic only by id, whereas rules name prefixes.

## Decisions

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where users and rules live | Local files, polled twice a second | A shard: its outage would block all logins. |
| Configuration | One directory with fixed names | A setting per file and listener allows half-secured brokers. |
| Who is a broker | The same common name as the local certificate, checked in both directions | A separate authority for brokers: using one authority for both would silently make every client a broker. |
| Gossip | An HMAC in a wrapper around the network | DTLS needs state per pair of brokers. |
| Topic id to name | A lookup, cached per loop; requests wait per topic | A name from the client: the id holds only a 31-bit CRC of it. Pausing the connection lets one dead shard stall all its topics. |
| Revocation | Close the principal's connections if it loses anything | A check per push adds work to the hot path. |
| Kafka topics | Each connection gets restricted views of the topic directory and the admin | Checks in 13 handlers, each with its own error layout |
| Byte quotas | Pause the connection | A refusal costs the broker the same bytes again. |

Both protocols' guards refuse request types that they do not list. Handshakes run on a worker, because the accepting loop also runs Raft.

## Measurements

The first runs used the JDK's TLS provider, all on a host with a load average above 100. At 30,000 records/s TLS added about 6% of broker
CPU, which is within the noise, and tripled the p99. That suggested that TLS is cheap, which was wrong for saturation: 31,000 against 1,080,000 records/s.

A record of about 220 bytes passes through a cipher six times on the brokers, so 34 µs per record is about 40 MB/s. That fits AES-GCM in plain Java: the JDK
uses AES instructions only in code from its optimizing compiler, and full 16 KiB TLS records mean few calls, so that compiler may start late. No profile
confirms this. Changing only the provider to BoringSSL gave 575,000 to 870,000 records/s at 3.2 to 4.3 µs per record, against 868,000 to 1,116,000 in
plaintext. The JDK's HTTPS server sent no reply with that engine, so HTTP keeps the JDK's provider.

The flood runs show that a quota holds a tenant to its rate (2 MiB/s on each of three brokers). They show little about latency: the unlimited flood raised the other
tenant's median from under 3 ms to 7.5 ms and a limited one left it at about 3 ms, but the p99 varied more with the host than with the flood.

## Bugs found

- The native listener was bound on the network without TLS. The first real start showed it.
- The gossip signature was appended to a buffer of fixed size, which stopped the broker.
- A plaintext client retried until its timeout, because the JDK closes such a connection silently. The broker now sends a TLS alert, which the client recognizes.
- Kafka byte quotas were counted but never paused the connection. The test asserted only the counter; a code review found it, and the test now has a lower bound on time.
- The same review found that committed offsets and assignments revealed other topics' names.
- A test expected a foreign broker's datagram to be refused and timed out: a broker joins over TCP, so it fails before it gossips. Each path now has its own test.
- Of 76 variants of the five file formats (line endings, byte order marks, spaces, quotes), one was misread: a quoted user name. It is now refused.

## Open risk

Clients choose topic ids. Once a shard has forgotten a deleted topic's id, a tenant who knows that id could reuse it under a colliding name, and read replicas that a
long-absent broker has not yet deleted. Brokers now [derive the id](bugs/topic-reused-id-reads-deleted-records.md) with a cryptographic hash.
