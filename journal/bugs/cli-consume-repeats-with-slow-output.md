# `consume --group` repeated one poll's records indefinitely if its output was slow

**Status:** fixed.

**Found by:** the model-run native client check.

**Symptom:** With 3,000 records of 1 KB and a pipe that was read at 8 lines/s, `--until-end` never exited.

**Cause:** `GroupReader` committed nothing while it printed a poll. That took longer than `maxPollInterval`, so the member was removed, and
[joined again](cli-consume-fails-after-lost-membership.md) at the same offset.

**Fix:** It flushes and commits every 10 s within a poll. If the member was removed, it drops the rest of the poll and joins with a new consumer,
because another poll would count those records as processed. With `--max-records`, which bounds the output, it completes the poll.

**Failed attempts:** None.

**Cost:** A poll that outlasts `maxPollInterval` still loses the membership, and repeats the records since the last commit.

**Test:** `GroupClientsTest.commitsProgressWithinPollWhileOutputIsSlow` fails without the fix.
