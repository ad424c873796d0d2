# The Helm chart

The chart had to make zones data centers, and restart brokers safely, with no operator program.

| Decision | Options | Reason |
|---|---|---|
| Zones | One StatefulSet per zone, with the zone as a value | Rejected. Kubernetes updates the three sets at once, which stops three brokers, one per replica. A stop hook does not help: all three see "safe" at the same instant. |
| | One set; the pod's own zone label | Rejected. Only the newest Kubernetes copies node labels to pods. |
| | One set; an init container reads the node | Chosen. It costs a cluster role, and `curl` and `jq` in the image. |
| Initialization | A post-install hook | Rejected. `helm --wait` waits for ready brokers first, and they wait for the initialization. |
| | A plain job, named by a hash of the values | Chosen. `cluster init` can be repeated, and a job's template cannot be changed. |
| Credentials of the job and the stop hook | The broker's certificate | Tried, and failed: a broker's certificate is no client principal. |
| | `admin.pem` for the job, and a principal that may only describe the cluster for the hook | Chosen |

No container engine was available. Rendering alone would not show the order of a rolling update, which the StatefulSet controller decides, so the test runs that controller
and replaces only the kubelet. In its first complete run, six brokers restarted one at a time with new addresses, and all 10,800 records were read once. It took 100 s.
