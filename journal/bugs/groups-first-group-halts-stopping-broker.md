# A stopping broker halted when it received its first group

**Status:** fixed.

**Found by:** the model-run check of the group fixes.

**Symptom:** `cluster stop` with one active group and `--memory-per-broker 512MiB` made two of three brokers log `stopping after an internal error`, and end without their graceful stop.

**Cause:** If all brokers are stopping, the rendezvous order reverses, so groups move. A broker with less than 512 MiB of heap loads Kafka's group library only for its first group.
That adds a shutdown hook, which throws `IllegalStateException: Shutdown in progress`.

**Fix:** `StateMachineFactory` tells the library to add no hook. The hook only unregisters MBeans, and a broker halts anyway.

**Failed attempt:** In 0.4, a broker in the state `STOPPING` refused its first group. That missed a broker that was draining, and a group that arrived between the signal and that state. It also made the group's holder wait 5 s.

**Test:** `LateLibraryLoadTest` loads the library in the shutdown hook of a new JVM, and failed without the fix. It replaces `StoppingCoordinatorTest`, which checked the removed refusal.
