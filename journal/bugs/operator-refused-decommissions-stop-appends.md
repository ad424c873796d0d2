# Refused decommissions stayed in effect

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** Three concurrent decommissions among four brokers were all refused, but all three brokers stayed `DECOMMISSIONING`, and appends stopped.
A decommission also failed with status 1 while another broker was briefly down.

**Cause:** The check used the gossiped table, which lacked the concurrent requests, and a later poll repeated it as a final error.

**Fix:** The target marks itself as leaving, asks other brokers directly whether they stay, and changes its state only if enough do. Of concurrent
requests, the last to start sees all others. A decommission that is in effect reports a shortage as remaining work, and a shortage that returning
brokers would end is retryable.

**Failed attempts:** None.

**Cost:** Up to eight status requests per drain or decommission.

**Test:** `BrokerCommandTest.concurrentDecommissionsLeaveThreeActiveBrokers` and `decommissionWaitsWhileAnotherBrokerIsDown` failed without the fix
and passes with it. The original reproduction passes.
