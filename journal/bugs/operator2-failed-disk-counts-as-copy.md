# Replicas on a failed disk counted as copies for five minutes

**Status:** fixed

**Found by:** the second model-run operator check.

**Symptom:** With one disk failed and one broker stopped, the broker with the last copy was "safe to stop", and an empty mount point could replace its volume.

**Cause:** Gossip reported a failed disk only after `repair.grace.period`, so the delay of the repair also applied to health.

**Fix:** `BrokerLoad.storage_down` reports a failed or hung disk at once, and its replicas count as no copies. Their repair still waits for the grace period, unless one copy is left.
`DiskProbe` reads a block from the device every 2 s, so an idle broker notices too.

**Failed attempts:** The flag alone failed the original reproduction: only the Raft journal had met the failure, and the idle store stayed healthy.

**Cost:** A hung disk makes status degraded while it hangs. A broker before release 0.3 neither sends nor reads the flag.

**Test:** `FailedDiskCopyTest` fails without the fix. The original reproduction passes.
