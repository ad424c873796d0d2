# A late `declare-lost` excluded the replacement disk

**Status:** fixed.

**Found by:** the model-run replica check.

**Symptom:** A proxy delayed the first copy of the request. It arrived during a restart of the broker on its new disk, and excluded that disk.

**Cause:** The request named only a broker id, and nothing showed whether its caller still waited.

**Fix:** The receiver reads the target's storage id, pings the sender on the request's connection, and after the reply excludes only that storage id.
A client closes the connection of an abandoned request, so the reply proves that the read preceded the return of the call. Released clients answer
pings and close silent connections, so they are covered without a change.

**Failed attempts:** A storage id in the request was rejected on paper: it protects neither released clients nor a disk whose exclusion was refused.

**Cost:** One round trip to the client.

**Test:** `BrokerCommandTest.lateDeclareLostKeepsNewDisk` failed without the fix and passes with it. The original reproduction passes.
