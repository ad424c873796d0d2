# With a failed disk on an idle broker, a second broker was safe to stop

**Status:** fixed

**Found by:** the model-run check of the disk fixes.

**Symptom:** Status was healthy 30 s after a volume had failed. The stop that it allowed left 0 of 16 shards available. No record was lost.

**Cause:** The result of `DiskProbe` reached only the count of sealed copies. An idle voter or active replica answers its peers without touching the disk.

**Fix:** A broker whose probe fails or hangs refuses segments, so status names it. Health counts neither its votes nor its active replicas, and `broker status` shows `FAILED` or `HUNG`.
All of this ends when the probe succeeds again.

**Failed attempts:** None.

**Cost:** A failed probe also keeps new segments off the broker until the next probe, 2 s later.

**Test:** `IdleDiskFailureTest` fails without the fix. The original reproduction passes.
