# PLAIN and token logins

Teams whose tools or identity provider cannot use SCRAM or certificates could not connect. The figures are single runs on 4 cores of a shared
host (load average 25 to 40), against one of three brokers on loopback.

## Whose rules a token gets

| Option | Outcome |
|---|---|
| The subject is the principal, as on Kafka | Whoever registers `admin` at the provider administers the cluster. Rejected. |
| The same, with a word `token` in `users.conf` | Safe, but each team needs a line on every broker, which a provider should make unnecessary. |
| The prefix `oauth:` | Chosen. No listed name has a colon, and a broker is recognized only by its certificate. |

`allow *` meant the listed users, so extending it would have opened existing rules to everyone at the provider. `quota *` does extend, because
that only restricts. A token without any rule is refused, since it could otherwise hold connections and list brokers. With `oauth:*`, nothing
bounds the names, so a broker forgets a token principal after one to two minutes without a connection.

## Expiry

A timer at the expiry would be the simplest, but Java and KafkaJS reauthenticate only before they send, so it would close healthy idle
connections. A check per request alone lets a Fetch with a long wait return records indefinitely later. The broker does both, with the timer
30 s late. The advertised lifetime omits the clock skew, which leaves that much time for requests that backpressure delays.

| Client, for 25 s | Token lifetime | Written, read | Errors |
|---|---|---|---|
| librdkafka 2.14.1 | 8 s | 1,174, 1,174 | 0 |
| KafkaJS 2.2.4 | 14 s, with 8,000 bytes of padding | 1,266, 1,266 | 0 |
| librdkafka 2.0.2, without KIP-368 | 8 s | 1,102, 1,102 | 21 disconnections |

RFC 7628 refuses a token with a JSON challenge. KafkaJS ignores the bytes of that response and would report a successful login, so the broker
sends Kafka's error code at once.

## Keys

Nimbus JOSE + JWT does the parsing and the signatures; it needs no other library for RSA and EC, but one for EdDSA, which is left out. Its
remote key source blocks the verifying thread and does not read files, so the cache is ours.

Refusing an unknown key id while the refresh is rate-limited would let invented ids turn a rotation into errors that clients do not retry. Such
a login waits for the next refresh instead. If that fails, the connection closes without an error, which clients retry. A removed key closes its
sessions, because a token that was forged with a leaked key can have any expiry.

## Floods

| Measurement | Result |
|---|---|
| Median of 200 PLAIN logins: wrong password; unknown user; right password | 2.27; 2.27; 2.39 ms |
| Median of 200 logins with an RS256 token | 1.68 ms |
| 200 wrong passwords at once | All refused within 269 ms |
| 2,000 at once | 1,056 refused and 944 disconnected within 1,610 ms |
| Meanwhile, PLAIN from another address; a token | 5.2; 2.6 ms |

A user with only a SHA-512 verifier would take longer than an unknown one. If the file has such a user, every login derives both keys. A
verifier with another iteration count than 4,096 still differs in time, but SCRAM sends that count to anyone who asks.

## Independent check (model-run)

Three brokers with 192 MiB of heap, an HTTPS key server on loopback, a clock skew of 2 s, and a client that writes raw frames.

| Finding | Outcome |
|---|---|
| A valid key set without a usable key kept the previous keys, so removing a leaked only key revoked nothing. | Fixed: it replaces them, and counts as stale, so clients retry. A provider that wrongly serves an empty set now stops token logins. |
| A waiting Fetch returned a record that was appended 7 s after the session's end. | Fixed: such a response closes the connection. An empty one does not, so a reauthentication can follow it. |
| Each token principal kept two `MemoryBudget` accounts forever (found by reading). | Fixed with weak references, because reservations can outlive a connection and its principal. |
| A key whose `key_ops` was `deriveKey` verified tokens. | Fixed. |
| A valid token with an `x5t#S256` header was refused if its key had no certificate. | Fixed. |
| With `write.rate=16KiB` and a 5 s token, 14 of 30 pipelined appends were stored before the connection closed. With `acks=0` the rest is lost. | Open. Excluding the paused time would let a client extend its session by exceeding its quota. |
| A `JoinGroup` that waits is disconnected 30 s after the session's end. | Open. The client joins again. |
| Nimbus multiplies `exp` and `nbf` by 1,000 without an overflow check, so `exp=-10^16` and `nbf=10^16` are accepted. | Left: only the provider can sign such a token. |

| What held | Result |
|---|---|
| 47 tokens with odd headers, keys, claims and subjects | No other wrong outcome |
| 15 pipelined or out-of-order SASL sequences, with both handshake versions | No request served without a login |
| A key server that is down at the start, redirects, sends a byte per second, never ends, or nests 500,000 arrays | Stale; unknown keys disconnected; once loaded, known keys logged in within 60 ms |
| 3,000 tokens of 15 KiB at once, half of the clients disconnecting; unknown key ids, then wrong signatures | No exit; a valid login from another address took 1.0 and 0.9 s |
| Reauthentication behind a Fetch that outlasts the token | Succeeded |
| Removing the user of a PLAIN session | Closed after 1.0 s |
| KafkaJS through a gateway as `oauth:a\|b/c=d+e`, with `write.rate=64KiB` | 63.7 KiB/s, and usage under that label |
| 16 checks removed in one run | A test of each failed |

Two tests changed. The empty key set left `keepsLastKeysWhileSourceFails` for `revokesLastKeyIfSetBecomesEmpty`, which expects the opposite.
`MonitoringTest` exempts `seglog_security_jwks_stale`, which only a broker with OAuth exports; `KafkaLoginTest` checks it and its alert's name.
