# A completed decommission can exit with 75

**Status:** fixed

**Found by:** the model-run check of the broker command fixes.

**Symptom:** With `--bootstrap` naming only the decommissioned broker, the command exited with 75 in 6 of 17 runs, and in 1 of 15 on release 0.2. With
another bootstrap broker it did in none of 10.

**Cause:** The broker halts before it relays the last reply, and the client knew no other broker for its retry.

**Fix:** `AdminCore` describes the cluster before it starts a decommission. Any other broker confirms a completed removal.

**Failed attempts:** Doing so also in the overload without a request, which cannot mark a poll, failed `BrokerCommandTest`: a retry at another broker restarted a
cancelled decommission.

**Cost:** One more request.

**Test:** `DecommissionListenerTest.confirmsDecommissionOfOnlyBootstrapBroker` failed without the fix.
