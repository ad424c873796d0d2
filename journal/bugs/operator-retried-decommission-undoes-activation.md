# The retry of a decommission undid a later activation

**Status:** fixed for clients of 0.3.

**Found by:** a model-run reading of the code, as a lead. The simulator confirmed it.

**Symptom:** A decommission applied, an activation ended it, and a repetition of the first request at another broker, as after a lost reply, started it again.

**Cause:** Nothing told a retry on a new connection from a new command.

**Fix:** A request has a `command_id`. The target remembers the last 256 that it has applied, and refuses one of them if its state has changed since.

**Failed attempts:** None.

**Cost:** The ids are not persisted, so a retry that outlasts a restart of the target is a new command. So is that of a client of 0.1 or 0.2.

**Test:** `BrokerCommandTest.retryKeepsLaterActivation` and `automaticRetryAfterLostResponseKeepsLaterActivation` failed without the fix.
