# A drain that could not end did not say why

**Status:** fixed.

**Found by:** the simulator's seed 42000488, at commit f2e7457d.

**Symptom:** Two of four brokers were draining when a third was lost. The drains kept reporting "2 active segments to hand over" without end.

**Cause:** New segments need two brokers, so the draining ones keep taking them. Release 0.2 failed the command at its next poll, but left the drain
in effect. Since a refused command has no effect, an accepted drain is no longer refused, and its progress did not name the shortage.

**Fix:** The progress of a drain or decommission names the shortage and its remedy. The drain ends once another broker is added or activated.

**Failed attempts:** None.

**Cost:** That seed still fails: the simulated operator never activates a broker whose drain it is waiting for. The operator was left unchanged, and 1
of 1,200 seeds was affected.

**Test:** `RefusedDrainTest.namesShortageThatKeepsAcceptedDrainFromEnding` failed without the fix and passes with it.
