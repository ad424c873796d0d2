# The Helm chart rendered invalid manifests for some names

**Status:** fixed in 0.5. **Found by:** a model-run check, by reading.

**Cause:** Release and namespace names were not quoted, so YAML took `123` for a number. The job's name adds 14 characters to the release's, and must fit into a label of 63.

**Fix:** The names are quoted, and the job's is truncated. A release name that Kubernetes cannot use for the service or the StatefulSet gets an error that says so.

**Test:** `check_names` in `ecosystem-tests/kubernetes/check_chart.py`. It was run by itself with Helm, without a control plane.
