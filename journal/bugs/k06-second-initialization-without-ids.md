# Two clusters without an initialization id can merge

**Status in 0.3:** fixed between brokers of 0.3. Open while a broker of an earlier release runs, or if the two groups listed each other as members before their initializations.

**Status in 0.4:** Fixed (L9 of [the known losses](../known-losses.md)).

**Found by:** the project's own journal.

**Symptom:** Two groups of brokers with one `cluster.id` were each initialized by release 0.1, and meet before either has its id. Their shard maps
merge, and replicas are deleted.

**Cause:** A cluster of release 0.1 gets an id only once all of its brokers are upgraded. Until then, both groups announce the same placeholder.

A broker with the placeholder also adopted the id that the other cluster had got in its upgrade.

**Fix:** A match that depends on the placeholder also needs a storage id that the receiver knows (`Initialization.isForeignBroker`). A new directory announces no id until it has joined.
Earlier releases merge by themselves, and a peer of 0.1 cannot say whether it is new, so such groups must stay apart until both run 0.3.

**Failed attempts:** No code was tried. A hash of the stored plan could serve as the id, but brokers that joined later lack the plan, and release 0.1
compares nothing.

**Cost:** While a cluster has no id, each peer frame costs a table lookup, and a broker refuses a new member until gossip has reported it.

**Test:** `SecondInitializationTest.keepsAcknowledgedRecordsIfNeitherClusterHasId` fails without the fix. Two more cases cover an upgraded cluster and a join.
