# A broker can reappear after `declare-lost`

**Status:** open.

**Found by:** the project's own test runs (seed 30138009).

**Symptom:** A broker once ran on an empty mount point, and the only broker that knows this is down during `declare-lost`. After its return, status
lists the lost broker as unreachable again, until the command is repeated.

**Cause:** An exclusion names a data directory, and the command can name only those that running brokers know.

**Fix:** None for this case, so the simulated operator still repeats the command. The related race is closed: a directory now saves its admission as
soon as it knows every shard, instead of at the next gossip tick.

**Failed attempts:** No code was tried. Excluding every later dead directory of a lost broker id would also exclude a replacement disk during its
restart.

**Cost:** None.

**Test:** `UnmountedVolumeTest.declareLostAlsoCoversMountPointThatAppearsLater` is expected to fail. `excludesUnusedMountPointsThatNewBrokerHasMet`
failed for a fifth of its seeds before the change to the admission.
