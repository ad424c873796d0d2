# A broker that cannot know the policy admits revoked principals

**Status:** fixed, except on the larger side of a partition. **Found by:** reading, and the model-run check of stored users.

## Cut off

A broker kept its last copy without a time limit, so a revocation never reached its clients. Its copy now expires after 30 s without a confirmation.

| Confirmation | Assessment |
|---|---|
| Only a read of the head | Exact, but the outage of two particular shards would disconnect every client of the cluster. |
| A majority of a sample of 31 brokers | A third of a large cluster has such a majority in 3% of its samples. |
| **The head; or that sample, while gossip has most brokers alive; or an unset flag** | A shard outage changes nothing, and a cluster without a stored policy needs only one shard. |

**Remains:** If the smaller side has the head's shards, it can commit a revocation that the larger side gets only when the partition ends. The larger side sees the same as in an outage of those shards.

**Cost:** Once half of the brokers and the head's shards have been down for 30 s, the others admit only the file's administrators.

**Test:** `StoredPolicyTest.expiresOnlyTheCopyOfABrokerThatIsCutOff`.

## Old disks and a recovery

If only recovered shards answered and no running disk knew of a stored change, brokers assumed the empty policy, and so dropped deny rules. That exception is deleted: they wait for `access restore --accept-data-loss`.

**Cost:** So does a cluster that never stored anything, after a restart of most brokers and the recovery of all its shards.

**Test:** `LoginDuringOutageTest.defersUsersOfTheFilesAfterTheRecoveryOfTheOnlyShardUntilTheRestore`, which replaces a test of the exception.
