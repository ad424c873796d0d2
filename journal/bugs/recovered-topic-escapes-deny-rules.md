# A topic with a generated name escaped the deny rules of its real name

**Status:** fixed

**Found by:** reading the documents.

**Symptom:** Not seen in a run. With `allow a read topic *` and `deny a read topic secret`, the principal could read that topic once a recovery had named it `recovered-ID`. A rule for the prefix `re` allowed it too.

**Cause:** The rules were applied to the generated name.

**Fix:** Such a topic needs the permission on every topic, unless a rule that starts with `recovered-` allows it. That includes the names that release 0.4 has generated.

**Test:** `GrantIndexTest.allowsTopicOfUnknownNameOnlyByEveryNameOrByItsGeneratedOne`.
