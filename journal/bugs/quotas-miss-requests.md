# Quotas miss a first request and a reload, and can lock out an administrator

**Status:** fixed. **Found by:** the model-run checks of access rules and of other projects' bug reports.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A producer with one connection per record wrote 12 times its quota | The first request selected the quota after it had passed the gate | Its client id and certificate select it before | `FirstProduceQuotaTest` |
| A quota that was added to `access.conf` missed a running producer | A connection selected its limiter again only after a stored change | Also after a reload | `AccessControlTest.quotaOfAReloadedFileReplacesThatOfTheClientId` |
| A stored `connections=1` kept the file's administrator from removing it | Only deny rules exempted the administrators | Stored limits on connections do too | `AccessControlTest.storedQuotaLimitsNoConnectionsOfAnAdministrator` |
