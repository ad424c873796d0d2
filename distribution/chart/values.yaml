image:
  # Required. Build it from the distribution's Dockerfile.
  repository: ""
  # Empty selects the chart's version.
  tag: ""
  pullSecrets: []

# Decommission the brokers with the highest ids before you lower this.
brokers: 3
# Metadata shards at the installation. 0 selects 16, or one per 8 brokers if that is more.
shards: 0

# One of the two is required.
security:
  # A secret with the five files of a security directory, admin.pem for the initialization job, and status.pem,
  # whose principal may describe the cluster.
  secretName: ""
  # Lets everything that reaches the pods read, write and delete all data.
  allowUnauthenticated: false

# The labels of a node that become its brokers' datacenter and rack.
topology:
  datacenterLabel: topology.kubernetes.io/zone
  rackLabel: kubernetes.io/hostname

storage:
  size: 100Gi
  # Empty selects the default class. It should bind volumes with WaitForFirstConsumer.
  className: ""

# The requested cores set the number of data loops when a volume is formatted. The heap is a quarter of the memory limit.
resources:
  requests:
    cpu: "4"
    memory: 16Gi
  limits:
    memory: 16Gi

# Broker settings, such as repair.grace.period: 10m. $(SEGLOG_BROKER_ID) in a value becomes the broker's id.
settings: {}
javaOptions: ""

# How long a terminating pod waits until its broker is safe to stop. It then stops anyway.
safeStopTimeoutSeconds: 600

clusterDomain: cluster.local
podAnnotations: {}
nodeSelector: {}
tolerations: []
