# A stopping broker halted when it received its first group

**Status:** fixed, unless the broker was draining before the signal, or the group arrives before its state is `STOPPING`.

**Found by:** the model-run check of the group fixes.

**Symptom:** `cluster stop` with one active group and `--memory-per-broker 512MiB` made two of three brokers log `stopping after an internal error`, and end without their graceful stop.

**Cause:** If all brokers are stopping, the rendezvous order reverses, so groups move. A broker with less than 512 MiB of heap loads Kafka's group library only for its first group.
That adds a shutdown hook, which throws `IllegalStateException: Shutdown in progress`.

**Fix:** A stopping broker that has never had a group answers `NOT_COORDINATOR`.

**Cost:** The group's holder then waits 5 s for a handover before it exits.

**Test:** `StoppingCoordinatorTest` failed without the fix. It checks the refusal, because the simulator's JVM does not shut down.
