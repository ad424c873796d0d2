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
