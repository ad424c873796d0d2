# A broker can reappear after `declare-lost`

**Status in 0.3:** fixed, except for records that pass through a broker before release 0.3, which drops the flag.

**Status in 0.4:** Removed with mixed clusters (W21 of [the known losses](../known-losses.md)).

**Found by:** the project's own test runs (seed 30138009).

**Symptom:** A broker once ran on an empty mount point, and the only broker that knows this is down during `declare-lost`. After its return, status
lists the lost broker as unreachable again, until the command is repeated.

**Cause:** An exclusion names a data directory, and the command can name only those that running brokers know.

**Fix:** The record of a directory that was never admitted, and knows no lost storage id of its broker id, is `provisional`. Any such lost id deletes that record from every table.
Nothing is excluded by this: a process that still runs learns of the loss and announces a new record. The simulated operator no longer repeats the command for a mount point.

**Failed attempts:** No code was tried. Excluding every later dead directory of a lost broker id would also exclude a replacement disk during its
restart.

**Cost:** One field in `MemberRecord`, and one rumor when a directory is admitted.

**Test:** `UnmountedVolumeTest.declareLostAlsoCoversMountPointThatAppearsLater` fails without the fix.
