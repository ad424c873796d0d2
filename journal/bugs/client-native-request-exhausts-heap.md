# One native request exhausted the heap

**Status:** fixed

**Found by:** the model-run client check.

**Symptom:** A `COMMIT_GROUP_OFFSETS` request of 16 MiB with 8 million empty entries ended a broker with 350 MiB of heap. It needed no permission.

**Cause:** The frame limit bounded the encoded size, but two bytes decode to an object. Nothing bounded the sum of unanswered requests either.

**Fix:** `DecodedSize` estimates a client's message from its descriptor without allocating, and `RequestAdmission` reserves that from
`request.memory.bytes` until the call is answered. A request that does not fit gets `OVERLOADED`, or `INVALID_REQUEST` if it never could.

**Failed attempts:** None.

**Cost:** Client requests of 320 bytes or more are parsed twice. Appends and subscriptions are one-way messages, which are not affected.

**Test:** `RequestCostTest.boundsCostOfNativeRequests` inflates every field of every client method, and fails without the fix. The original
reproduction passes.
