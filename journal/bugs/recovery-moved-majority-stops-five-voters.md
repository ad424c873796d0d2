# Moving most voters of a five-voter shard stopped it

**Status:** fixed

**Found by:** the model-run check of the recovery fixes.

**Symptom:** Six brokers stopped gracefully under topic creations, and four directories were moved. Up to 6 of 8 shards then needed `shard recover`. Release 0.4 resumed.

**Cause:** [The first fix for moves](core-two-moved-directories-stop-shards.md) omitted uncommitted entries only on their leader. With five voters, a follower on original files has them too, and seemed to be ahead of the copies.

**Fix:** Every commit is on one of any half of the voters, so only a commit that all copies lack proves a restore. A witness now reports the last commit that it knows, also from the shard map,
and its later `Rejoin` entries, of which only those of copied members count. Copies that are a minority of their own configuration are accepted regardless: during a promotion, they can be half of the next one without having the last commit.

**Not chosen:** Commits alone miss a restart that is the survivor's last entry, since the vote floor is written only with later entries. Writing the floor at each commit would cost every shard one more sync per idle period.

**Cost:** An undeclared restore is no longer detected by a single command at the end of the survivor's log. A move still needs `shard recover` if a moved broker stopped between its first reply to a leader and the receipt of its `Rejoin`,
and no other moved voter stored that entry. The disks then equal those after a restore.

**Test:** `CopiedFilesTest`.
