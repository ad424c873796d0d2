# A Metadata request ended a broker while the cluster restarted

**Found by** the model-run check of the speed changes under load. After all brokers were killed and started again, a running Java client of several topics made two of four exit, and again at the next start. 0.4 is not affected.

**Cause.** While the groups may not be loaded, a Java client whose topic has no routes is disconnected (4e855ab8). That happened once per topic, and each time completed the request.

**Fix.** The handler collects those topics, and closes the connection once, in place of the response.

**Test.** `RebootstrapTest.disconnectsOnceIfSeveralTopicsLackRoutesDuringStart`.
