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
