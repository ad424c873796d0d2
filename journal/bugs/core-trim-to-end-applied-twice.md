# A native trim to the end ran again and deleted newer records

**Status:** fixed

**Found by:** the model-run core check.

**Symptom:** A trim to -1 succeeded through a retry while one broker was paused. On resuming, that broker deleted the 100 records that were acknowledged since.

**Cause:** Each attempt resolved -1 when it was executed. An absolute offset had the same flaw if the call was refused and the log then grew past it.

**Fix:** The broker fixes the effect first, and then pings the client on the request's connection (`SenderCheck`). A client closes a silent connection before it retries,
so an answer shows that the call has not returned. Released clients answer the ping with `UNSUPPORTED`, which counts.

**Failed attempts:** None was built. Resolving -1 in the client would not protect released clients, nor the refused trim.

**Cost:** One round trip to the client per trim. A client that abandons an attempt but keeps its connection is not covered. That takes a broker that sends heartbeats, but does not read the request for 10 s.

**Test:** `LateTopicChangeTest.keepsRecordsAppendedAfterNativeTrim`. It failed without the fix. The original reproduction now passes.
