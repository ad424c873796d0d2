# A completed decommission can exit with 75

**Status:** open.

**Found by:** the model-run check of the broker command fixes.

**Symptom:** With `--bootstrap` naming only the decommissioned broker, the command exited with 75 in 6 of 17 runs, and in 1 of 15 on release 0.2. With
another bootstrap broker it did in none of 10.

**Cause:** By the code, the broker halts before it relays the last reply.

**Fix:** None yet.

**Failed attempts:** None; not attempted yet.

**Cost:** None.

**Test:** None yet: it is a race between a real process exit and a socket write.
