# A rotation leaves the old password or gossip key valid

**Status:** fixed. **Found by:** the model-run check that followed the documents as a user.

## Passwords

`user set` stores two verifiers, and Kafka's API changes one per request. After a rotation of `SCRAM-SHA-512`, the old password still worked natively and over PLAIN. The broker gets only salted passwords, so it cannot compare the two.

| Option | Assessment |
|---|---|
| Setting one verifier removes the other | Kafka's tools could never give a user both. |
| Mark the verifiers that `user set` has stored | Those of 0.4 have no mark. |
| **Replacing a verifier removes the other, and adding one keeps it** | Two requests still set or rotate both. |

**Cost:** Setting the same password again for one mechanism ends the logins with the other. A new password for a mechanism that the user lacked is a second password, as on Kafka.

**Test:** `TenantOnboardingTest.acceptsOnlyTheNewPasswordAfterKafkaReplacesOneVerifier`.

## The gossip key

The manual's `sed` commands took line 2 for the old key. With a comment there, they removed the comment and kept the key. They now match the keys. They were run once on a file with comments, CRLF, a byte order mark and no final newline, and have no test.
