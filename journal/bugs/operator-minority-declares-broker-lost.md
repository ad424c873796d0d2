# Two partitioned brokers declared a running one lost

**Status:** fixed.

**Found by:** a model-run reading of the code, as a lead. The simulator confirmed it.

**Symptom:** With two of five brokers cut off together, `declare-lost` of a running third one succeeded. The client retried until it reached one of the two.

**Cause:** One witness was enough, and it could be on the same side of the partition.

**Fix:** A majority of the other members that are not lost must be alive and agree. The receiver asks up to four, and counts the rest as its gossip table has them.
If the target's address is silent, the target counts as a member too, so equal halves both refuse. A refused connection shows that no partition hides it.

**Failed attempts:** The first version also counted dead members that every shard had replaced, so a working cluster that had lost four of seven brokers in turn refused the command.

**Cost:** After the loss of half of the hosts, or more than half of the brokers, at once, `declare-lost` needs added brokers first. A running broker can still be declared lost if it is cut off from a majority, from a side on which every shard works without it, or if a firewall rejects connections to it.

**Test:** Both `refuses` cases of `MinorityExclusionTest` failed without the fix.
