# The command line kept only the last value of a repeated header or config key

**Status:** fixed.

**Found by:** the model-run operator check.

**Symptom:** `produce --header a=1 --header a=2` exited with 0 and stored only `a=2`. `topic create`, `alter` and `defaults` accepted
`--config retention.ms=-1 --config retention.ms=1000` and applied the second, where TOP-5 promises `INVALID_CONFIG`.

**Cause:** The options were parsed into maps, before any validation.

**Fix:** They are lists of `KeyValue`. Every header is stored in its order, and a repeated config key gives `INVALID_CONFIG`.

**Failed attempts:** None.

**Cost:** A script that overrides a config by repeating its key must pass the key once.

**Test:** `ClientCommandsTest.keepsEveryHeaderWithRepeatedKey` and `refusesRepeatedConfigKey` fail without the fix.
