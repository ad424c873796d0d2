# Repeated entries in one Kafka request hung a data loop

**Status:** fixed

**Found by:** the model-run client check.

**Symptom:** An AlterConfigs request that named one topic 20,000 times kept a data loop busy for minutes. It needed no permission, and a peer without
credentials could block the loop for a second with 4 KB.

**Cause:** Kafka's generated classes keep keyed arrays in a linear-probing table that removes every entry to grow, which is cubic for equal or
colliding hashes. The same collection is in several responses and in the payloads of classic groups. Only the heap of one decoded request was limited,
and decoding preceded authentication.

**Fix:** `RequestScanner` walks each request by its schema, including embedded subscriptions and assignments. `KeyedArrayCost` replays the table's
growth on the keys' hashes, and the connection closes above 2,048 steps per byte. Metadata and DeleteTopics responses no longer hash names, because
requests by id legitimately give equal ones. `CallGuard.admitApi` lets only login requests be decoded before a login. The broker's own keys for topics are comparable, so its hash maps stay logarithmic for colliding names. Entries count toward
`request.memory.bytes` until the response is sent.

**Failed attempts:** Rejected on paper: refusing only duplicates misses distinct names with colliding hashes; a deadline cannot interrupt one growth
step; presizing leaves quadratic time.

**Cost:** Every Kafka request but Fetch is parsed twice. A request at the absolute limit of 2^29 steps can still take a loop about two seconds.

**Test:** `RequestCostTest.boundsCostOfKafkaRequests` and `boundsCostOfEmbeddedPayloads` fail without the fix, and
`boundsCostOfManyCollidingKeys` does not finish in minutes. `answersManyDistinctEntries` shows that
10,000 ordinary entries pass. The original reproduction passes.
