# A Java consumer before 2.2 without a `group.id` cannot read

**Status:** fixed.

**Found by:** the model-run client and connector check.

**Symptom:** With `assign` and no `seek`, `poll` of Java 0.11, 1.1 and 2.1 throws `InvalidGroupIdException`. The same program reads from Kafka 4.4, and from
Seglog if it sets a `group.id`.

**Cause:** Those clients fetch the offsets of their default group, whose id is empty. `CoordinatorLocator.findCoordinator` refuses that name. Kafka accepts
it for offsets.

**Fix:** Any broker names itself as the coordinator of the empty id, and reports no offsets for it.

**Failed attempts:** None.

**Cost:** None. Commits to the empty id still get `INVALID_GROUP_ID`: unrelated programs would share those offsets, and skip each other's records.

**Test:** `EmptyGroupIdTest.findsCoordinatorOfEmptyGroupId` failed without the fix. `fetchesNoOffsetOfEmptyGroupId` covers the offsets.
