# With 1,024 descriptors, clients could leave a broker only 160

**Status:** fixed.

**Found by:** a model-run review of the design, by reading.

**Cause:** `connections.max` was three quarters of the limit, and unidentified connections add an eighth of that. HTTP clients alone may take 128 descriptors, the read threads 64, and each loop's pool of peers 128. A store without a descriptor hangs.

**Fix:** The default leaves 640 descriptors, which makes it 336 at a limit of 1,024. It is unchanged from 4,096 on.

**Not covered:** The number is fixed, so a broker with many data loops in a large cluster still needs a higher limit.

**Test:** `MemoryBudgetsTest.leavesDescriptorsForBrokerAtLowLimit` failed without the fix.
