# Pacing that follows the load

## Problem

Four fixed pauses followed each other on the path of an append: the producer's, the follower frames', the group commit's and the response's. They held 8 synchronous Kafka producers to 3,535 records/s
on idle brokers. Yet no pause limited the wakeups: a loop woke for each packet, so a small broker used all spare CPU on tiny frames, and half of the CPU of `teams` at 60,000 records/s was spent per frame.

## Design

[The architecture](../docs/internals/architecture.md#pacing) has the rules. The reasons:

- **The round is a pause in polling.** It batches everything behind it at once, so the other pauses are shorter than it and rarely add to it. It is the only pause that saves wakeups.
- **It is proportional to the busy share, with no target and no integrator.** A longer round lowers the share, so it settles by itself. A trial that held the loop at 60% gained nothing on `teams`, whose
  loops are below that and should use less still. The wait for a CPU counts as busy, so rounds grow on a crowded host.
- **Load alone cannot tell whether a delay is useful.** One synchronous producer makes a loop about as busy as 20,000 records/s of `teams`. A connection whose requests overlap has shown that it does not wait for its replies.
- **The native producer follows its round trip,** which contains the brokers' rounds. It needs no load signal and no protocol change.

| Not built | Reason |
|---|---|
| Detect a closed loop by the lack of arrivals late in a round | A keyed producer moves between brokers, whose rounds have other phases, so its arrivals look uniform. |
| Pause only the clients' sockets, and answer peers at once | By calculation it halves the latency at equal frames. It needs two epoll sets in one Netty loop, or two more system calls per connection and round. It is the next thing to try. |
| Align the rounds of all brokers by their clocks | It helps only if the clocks and the network's delay agree within a fraction of a round, and it makes the brokers of one host compete at the same instant. |
