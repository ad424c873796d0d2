# One unsupported key keeps a removed key valid

**Status:** fixed. **Found by:** the model-run check of other projects' bug reports.

**Symptom:** With a custom `key_ops` value, an unknown curve or an RSA key without `n` in the provider's set, tokens of a removed key still logged in, and those of the new key did not.

**Cause:** `JWKSet.parse` throws for the whole set, which the broker took for a failure of the source.

**Fix:** Each entry is parsed by itself, and an unusable one is ignored, as RFC 7517 asks. A signing key may have custom operations.

**Test:** `TokenVerifierTest.followsRotationBesideUnsupportedEntry`.
