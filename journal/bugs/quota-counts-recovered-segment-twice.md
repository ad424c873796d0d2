# A quota counted a recovered segment twice in a shard outage

**Status:** fixed

**Found by:** a model-run review of `QuotaEstimate`, as a lead. The simulator confirmed it.

**Symptom:** During the outage of another shard, a range's leader lost power. A team with 14 records was then refused retryably at a quota of 24, in 5 of 8 timings.

**Cause:** The estimate keeps the bytes that disappear with a broker. If no measurement fell between that broker's DEAD verdict and the recovery, the sources seemed unchanged, and the sealed segment counted as growth.

**Fix:** A broker reports the recovered segments whose seal it has proposed since the previous check. If their shard has answered, they cancel up to as much growth in that measurement or the next.

**Failed attempts:** Rejected on paper: counting the segments of suspected leaders as leaderless. The recovery can also end before any measurement sees the suspicion.
The first version also discounted recoveries in a dead shard, whose bytes return to no measurement. The model-run check of the fix then saw an overshoot of 6 to 7.5 s of appends on real brokers, instead of 2 to 3 s.

**Cost:** `UsageTables` has a new field. Earlier releases omit it, so their recoveries still count twice. So does a seal that is in flight while the sources change, or whose proposer misses the check.
If a recovered segment had never left the measurements, up to its size of the next two measurements' growth is not counted until a measurement is complete.

**Test:** `QuotaOutageTest.countsRecoveredSegmentOnceInShardOutage` failed in two of four cases without the fix. It was seen only in the simulator.
`countsGrowthDuringRecoveriesInDeadShard` fails with the first version.
