# An added broker got no new segments in a quiet cluster

**Status:** fixed.

**Found by:** the model-run core check.

**Symptom:** One broker joined ten while 60 quiet ranges rolled every 5 s. None of 424 new segments in 90 s had a replica on it (B5, ELA-2).

**Cause:** `PinnedPairs` kept every leader's followers until the hourly rotation unless the cluster grew by more than a tenth. Only balancing brought a new broker in, and it ignores small loads.

**Fix:** A leader whose pair on the current ring names an added broker uses that pair. Rings of unequal size can leave a broker out of all pairs of one rotation; the two brokers of its own pair then take it.

**Failed attempts:** None.

**Cost:** About two leaders per added broker and data loop change their followers. The broker still gets nothing from leaders that roll no segment.

**Test:** `RingPlacementTest.makesEveryAddedBrokerFollowerOfFewEarlierLeaders` fails without the fix. `keepsPairWhileFewBrokersJoin` asserted the bug. It now permits a change only to a pair
with an added broker, and the new test bounds the number of such changes.
