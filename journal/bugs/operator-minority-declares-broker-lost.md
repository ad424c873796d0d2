# Two partitioned brokers declared a running one lost

**Status:** fixed.

**Found by:** a model-run reading of the code, as a lead. The simulator confirmed it.

**Symptom:** With two of five brokers cut off together, `declare-lost` of a running third one succeeded. The client retried until it reached one of the two.

**Cause:** One witness was enough, and it could be on the same side of the partition.

**Fix:** A majority of the other members that are not lost must be alive and agree. The receiver asks up to four, and counts the rest as its gossip table has them.

**Failed attempts:** None.

**Cost:** After the loss of more than half of the brokers, `declare-lost` needs added brokers first. A broker that is cut off from a majority can still be declared lost while it runs.

**Test:** `MinorityExclusionTest.refusesExclusionOnTwoPartitionedBrokers` failed without the fix.
