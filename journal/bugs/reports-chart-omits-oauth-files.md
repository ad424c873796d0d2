# The Helm chart did not mount the files of the OAuth settings

**Status:** fixed in 0.5. **Found by:** the model-run check of other projects' bug reports.

**Symptom:** With a file in `security.oauth.jwks` or `security.oauth.jwks.ca`, every broker exited at its start.

**Cause:** The chart projects a fixed list of the secret's keys, to keep `admin.pem` from the brokers.

**Fix:** The list includes the files that those settings name.

**Test:** `check_oauth_files` in `ecosystem-tests/kubernetes/check_chart.py`. It was run by itself with Helm; no kubelet has mounted the files.
