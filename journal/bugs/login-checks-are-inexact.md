# Extreme token times are accepted, and stored passwords refused

**Status:** fixed. **Found by:** the model-run checks of logins and of the documents.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `nbf=2^63-1` and an `exp` near -2^61 were accepted, and `exp=2^63-1` had expired | The library multiplies the seconds by 1,000 without a check | The times come from the payload, and saturate | `TokenVerifierTest.checksClaims` |
| SCRAM accepted the reserved attribute `m` after the nonce | The pattern allowed any extension | It refuses that one, in both messages | `KafkaLoginTest.refusesReservedScramAttribute` |
| PLAIN, HTTP and the native client refused a stored password with a superscript digit or an emoji; the first two also one with a trailing space | They applied SASLprep, and Kafka's tools do not | `SaltedPasswords` derives every key from the unchanged UTF-8 | `TenantOnboardingTest.acceptsStoredPasswordWithTrailingSpace`, and the next one |
| The native client refused a user who has only `SCRAM-SHA-512` | It knew one mechanism | It tries the other on a new connection, and remembers the result | `TenantOnboardingTest.acceptsOnlyTheNewPasswordAfterKafkaReplacesOneVerifier` |

Letting the broker name the user's mechanism was rejected, because that shows which users exist.

**Cost:** A wrong password costs the native client two attempts, and a user with only `SCRAM-SHA-512` one failure per client. A native configuration ignores the spaces around a value, so it cannot have a password that ends in one.
