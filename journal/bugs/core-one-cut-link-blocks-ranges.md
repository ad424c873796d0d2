# One failed link blocked a sixth of the idle ranges

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** With the link between two of three brokers down, 19 of 120 appends failed with `SHARD_UNAVAILABLE` after 120 s, and `cluster status`
exited with 0.

**Cause:** A range's leader that could not reach its shard's leader could open no segment. Gossip and clients still reached it, so nothing moved the
range.

**Fix:** After a failed call to a shard leader that gossip has alive, the broker sends its requests through a voter that names that leader
(`ForwardedLeaderRoute`). The voter forwards them in one hop. A ping of the leader ends the detour. A voter of 0.2 treats the request as an ordinary relay
request.

**Failed attempts:** Moving the range was rejected on paper: the lookups and commits that the cut broker serves would still fail.

**Cost:** The first operations on each affected shard still wait for one timeout of 3 s. The new field `ShardRequest.forward_to_id` is optional.

**Test:** `CutLinkTest` failed without the fix and passes with it. The original reproduction passes. `DelayedRecoveryTest` delayed a seal by cutting
this one link, so it now also cuts every path of two links; its assertions are unchanged.
