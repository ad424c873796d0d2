# `declare-lost` reported a timeout instead of the advice to add brokers

**Status:** fixed

**Found by:** a model-run check with two of four hosts silent.

**Symptom:** The command failed with "did not answer MANAGE_BROKER within 52 ms", although every earlier attempt had been refused with the advice.

**Cause:** Each refusal takes 2 s, because the broker waits for the silent target. The client's deadline cut the last attempt short, and `ControlClient` reported only the last failure.

**Fix:** The final message of any control request starts with the last refusal that a broker has sent. The code stays `TIMEOUT`, because the last attempt has no known outcome.

**Failed attempts:** None.

**Cost:** None.

**Test:** `MinorityExclusionTest.advisesAddingBrokersIfHalfOfHostsAreSilent` failed without the fix.
