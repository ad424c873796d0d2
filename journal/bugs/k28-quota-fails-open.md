# K28: storage quotas fail open

**Status:** fixed

**Found by:** the project's own test runs.

**Symptom:** A prefix at its quota took appends after brokers started, in a partition and with a dead shard. One overshoot was 209 MB.

**Cause:** A broker without a result refused nothing. A measurement counted only the brokers and shards that answered, and no segment that awaited its
recovery. After ten incomplete measurements, that lower bound was taken for the usage.

**Fix:** A result is a lease of 15 s, and a broker without one refuses the topics with a quota retryably. A broker that gets no check measures by itself.
`QuotaEstimate` keeps the bytes that disappeared with a source, and adds the growth of the others, until a measurement is complete. The estimates are in
every broker's hint file. At most half of the brokers that miss a shard count their growth twice.

**Failed attempts:** The first version missed segments whose seal awaited a dead shard, and a starting broker's first, unconfirmed result ended the
refusals of 0.2 brokers for 15 ms. Refusing whenever a shard is missing would stop other shards' topics far below their quota, against G4. A last known
figure for each pair of shard and quota would be exact, but has up to a million entries. The first landed version had three regressions: [minority](quota-minority-refuses-appends.md),
[slow broker](quota-slow-broker-stops-appends.md) and [outdated estimate](quota-outdated-estimate.md).

**Cost:** Topics with a quota wait for a measurement after a start (3.5 s from the start of all three brokers in one run, including the elections).
Space that is freed while the set of sources changes counts until a measurement is complete. A refusal ends after two measurements instead of one. A team that
grows by 0.1% of its quota between measurements makes each broker rewrite its hint file. `QuotaCheck`, `UsageTables` and `MembershipHints` have new fields, which 0.2 ignores.

**Test:** `QuotaRestartTest` and four cases of `QuotaOutageTest` failed without the fix. On three processes that restarted under a librdkafka producer, release 0.2 stored
490 of 2,450 records above the quota, and the fix none. A topic without a quota had no error.
