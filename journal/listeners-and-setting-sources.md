# Kafka listeners for several networks, and settings without a file

**Problem:** A broker advertised one Kafka address, so clients inside and outside a container network could not share a cluster. A
StatefulSet also had to generate a file for each broker.

## Listeners

| Option | Verdict |
|---|---|
| Kafka's `listeners` and `advertised.listeners` | Two lists that must agree, and a second way to state `kafka.port`. |
| Infer the network from the client's address | A guess, and wrong behind NAT. |
| One key with the additional listeners, gossiped in `BrokerInfo` | Chosen. An empty repeated field encodes to no bytes. |

A connection carries its `ClientNetwork`, and each response that holds an address resolves it there. Cached listings hold only broker ids,
so all networks share them. A broker without the listener is omitted, as in Kafka. Forwarding its partitions through another broker would
keep them available, but needs a listing per network, and was not built. A gossip datagram has 1,399 bytes and carries its sender's record
beside the rumors, hence the limit of 256 bytes. No option was timed.

## Variables

Kubernetes sets `SEGLOG_PORT=tcp://HOST:PORT` for a service named `seglog`, and `SEGLOG_KAFKA_PORT` for `seglog-kafka`. Both are also the
names of settings, so the value's form tells them apart. A longer prefix would avoid only some service names. An unknown variable is a
warning, not an error, because deployments have their own, such as `SEGLOG_VERSION`. An empty variable is ignored, since an undefined
template value would otherwise clear `security.dir`. The launcher's entry point reads only the file, which needs no list of variables to remove.

## Independent check (model-run)

| Find | Fix |
|---|---|
| A consumer with a rack was redirected (KIP-392) to a follower without its listener, which its metadata omits. | The leader serves it. Another follower in that data center is not tried. |
| Gossip already limits a `BrokerInfo` to 450 bytes. Listeners within their 256 bytes could exceed that beside a long host, and the later error did not name them. | The settings are checked against the 450 bytes, and the limit of 256 is gone. |
| `cluster start --set kafka.listeners=...` started every broker, and the second failed to bind. | It is refused before any change. |

Four secured brokers, configured only by variables and `--set`, served kcat on a named listener. SCRAM and PLAIN worked; plaintext, TLS
without a login, a wrong password and a forbidden topic were refused. Alternating listings on two listeners never mixed addresses. An
idempotent producer and a group consumer passed 60,000 records, each once, through a SIGKILL and a SIGTERM of two brokers, and logged only
the named listener's addresses. `cluster start` ignored `SEGLOG_BROKER_ID` and `SEGLOG_RACK`.
A second run, with `broker drain` and then SIGTERM, had the same result. Not run: Java clients and OAUTHBEARER.
