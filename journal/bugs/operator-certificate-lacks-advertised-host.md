# A broker whose certificate lacks its advertised host becomes ready and gets ranges

**Status:** fixed

**Found by:** the model-run operator check, which added a broker with a copy of the other brokers' `broker.pem`.

**Symptom:** The broker became ready and got new ranges, whose appends failed with `AUTHENTICATION_FAILED`. Status reported the cluster as available.

**Cause:** Only the connecting side verifies a host name, so the broker could join. `BrokerCertificates` never checked its own.

**Fix:** Loading the certificate includes a handshake in memory that verifies `advertised.host` as a peer does. A mismatch stops a starting broker, and a running one keeps its previous certificate.

**Cost:** A broker that ran with such a certificate needs a new one before its upgrade.

**Test:** `BrokerKeyTest.refusesCertificateWithoutAdvertisedHost`.
