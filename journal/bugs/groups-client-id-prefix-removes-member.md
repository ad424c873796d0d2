# An older client's join removed a member with another client id

**Status:** fixed.

**Found by:** the model-run check of the last fixes.

**Symptom:** A Java member with `client.id=billing-1` had a commit refused for a deleted topic. kafka-python 2.0.2 then joined as `billing`, and both owned the
same partitions until the Java member's next poll, 11 s later, in 2 of 2 runs. A client named `other` waited for that poll.

**Cause:** `ClassicMembership.resolveFencedMembers` matched every member id that starts with `billing-`.

**Fix:** Only a hyphen and a UUID may follow the client id. A newer client with the same client id is still removed.

**Test:** `DiscardedMemberIdTest.keepsRefusedMemberWhoseClientIdExtendsThatOfOlderClient` failed without the fix.
