# Kafka's group listing omitted groups that were moving

**Status:** fixed

**Found by:** the model-run check of histories.

**Symptom:** During a drain, an activation or a stop, Java listed 50 to 55 of 60 groups without an error.

**Cause:** The client merges one answer of each broker. A group was in none if its new coordinator answered before the move, and the former one after it.

**Fix:** A broker also lists the groups that it may have coordinated in the last 2 minutes, and those that it would take from a suspected broker, in the state that their coordinators report (`CoordinatorHistory`, `LocalGroupListing`).
Java merges the duplicates by name. librdkafka and others can report them twice, and ask each broker only once, so their period is 5 s. A group that the shards know with members is loaded first.

ListGroups carries neither the client's broker list nor the start of its call, so some bound on the time between the answers is unavoidable, unless every broker lists every group.

**Failed attempts:** Rejected on paper: a refusal for Java, which repeats only that broker's request and keeps the other answers; and full listings from all brokers, whose size grows with brokers times groups.
The first version counted the joins before a cluster's initialization as moves, which `GroupScaleTest` noticed. The second still omitted groups in 1 of 2,996 real listings: a broker that saw no
change at the start of its answer selected the groups by its view at the end.
The third refused other libraries instead of listing a group twice. The model-run check of clients showed that librdkafka's `list_groups` discards that error, and succeeded with 17 of 30 groups.

**Cost:** For 2 minutes after a change, a listing also asks the changed brokers, and a broker that has lost its groups asks all others.

**Test:** `GroupListingTest.listsGroupThatMovesBetweenAnswers` and `listsMovedGroupAtFormerCoordinatorForLibrdkafka` failed without the fix.
