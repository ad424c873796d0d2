# A retried change of a quota or a default undid a later one

**Status:** fixed. Group deletions and broker commands have their own files.

**Found by:** the model-run client check.

**Symptom:** A storage quota of 1 byte returned after it had been raised to 1 TiB, when a paused broker resumed. The same reproduction shows it for group deletes and broker commands.

**Cause:** The broker took the version of a setting from the time at which it executed the request, so the late copy won.

**Fix:** The broker fixes the effect first, and then pings the client on the request's connection (`SenderCheck`). A client closes a silent connection before it retries,
so an answer shows that the call has not returned. Released clients answer the ping with `UNSUPPORTED`, which counts.

**Failed attempts:** The fix of the broker commands first made a drain retryable while other brokers were down, so it ended with `TIMEOUT` after 30 s where 0.2 had refused it at once.
It is refused definitely again (`RefusedDrainTest`, which failed before).

**Cost:** One round trip to the client per change.

**Test:** `LateTopicChangeTest.keepsLaterStorageQuota`. It failed without the fix. The original reproduction passes.
