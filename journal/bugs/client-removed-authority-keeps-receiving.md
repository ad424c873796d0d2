# A broker whose authority was removed kept receiving records

**Status:** fixed.

**Found by:** the model-run client check.

**Symptom:** Leaders replicated to the broker for as long as their connections to it stayed open.

**Cause:** A reload checked only accepted connections. The server of an outgoing one was checked once, in the handshake.

**Fix:** Each outgoing TLS connection registers a session through `TlsPolicy.watchServer`, which a reload revokes by the rule for accepted broker
connections.

**Failed attempts:** None.

**Cost:** One certificate check per outgoing connection, at its start and at each reload.

**Test:** `PeerSessionTest.closesOutgoingConnectionWhenItsAuthorityIsRemoved` failed without the fix and passes with it. The original reproduction
passes.
