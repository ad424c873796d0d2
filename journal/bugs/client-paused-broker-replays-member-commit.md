# A member's commit that waited in a paused broker replaced its later one

**Status:** fixed in 0.5.

**Found by:** the model-run check of clients, with kafka-python 2.0.2.

**Symptom:** A committed offset fell from 100 to 10 when a broker resumed after 15 s.

**Cause:** The kernel had accepted the connection during the pause, and the broker dated it at the end. Only commits without a member were dated at the pause's start, so this one passed for the member's newest. Without a pause, a connection was dated at its first request, so a commit that the network delayed passed too if no ApiVersions preceded it.

**Fix:** Group requests are dated when their connection is accepted, and a commit at the start of a pause through which it may have waited. Connections from one pause keep the order of the kernel's queue. An ApiVersions request no longer proves that sarama sent its next request after the response.

**Failed attempts:** The test of [sarama's case](sarama-delayed-commit-after-group-move.md) still failed after its fix, which showed the second cause. One case has no fix: a proxy that delays a whole connection, whose first request is the commit. The broker then gets the same connection and bytes, at the same times, as from a member that has reconnected to commit a lower offset. A demand to repeat it on that connection proves nothing, because kafka-python pipelines commits.

**Cost:** For 2 s after a pause of 1.5 s or more, a member's commit on a new connection may have to be repeated if its library is sarama or sends no ApiVersions. In that time, sarama's other requests on new connections count as possibly late, like those on old ones.

**Test:** `DelayedGroupRequestTest.refusesMemberCommitThatWaitedInPausedBroker` and `refusesMemberCommitThatIsFirstRequestOfEarlierConnection` failed without the fix. `refusesMemberCommitThatProxyDelaysWithItsConnection` is expected to fail.
