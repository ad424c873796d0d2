# A broker loaded a key that fails every handshake

**Status:** fixed.

**Found by:** the second model-run operator check.

**Symptom:** After `broker.pem` was renewed with an Ed25519 or P-521 key, new native and Kafka connections failed with `AUTHENTICATION_FAILED`, while
`/readyz` and `seglog_security_invalid_files` showed nothing.

**Cause:** The file was validated with the JDK, but those listeners use BoringSSL, which loads such a key and cannot negotiate it.

**Fix:** Loading the file includes a handshake in memory between the broker's own client and server contexts. If it fails, the file counts as invalid:
a start stops, and a running broker keeps its old key.

**Failed attempts:** None.

**Cost:** One handshake per load of the certificates.

**Test:** `BrokerKeyTest.refusesKeyThatFailsHandshakes` failed without the fix and passes with it. The original reproduction passes.
