# docs/kubernetes.md explains these.

image:
  # Build it with scripts/build-image, and push it to your registry.
  repository: cutcheck
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# The Secret with the files of `cutcheck cluster credentials`. Required.
credentialsSecret: ""

# How many nodes there are. On volumes, drain the last ones before you lower it.
replicas: 5

# So many of the first nodes also run ZooKeeper: 3 or 5, and fixed once installed.
# A new pod must hear from the others before it votes, so only five bear a failure during a rollout.
keepers: 5

# Whether the first install founds a cluster. Turn it off to restore one. If a tool applies `helm template`,
# to which every time is the first, turn it off once the cluster serves.
init: true

# For each node.
cores: 1
memory: 4Gi
storage: 100Gi
storageClassName: ""

bucket:
  # As s3://BUCKET/PREFIX. If it is empty, runs are kept on the volumes. Fixed once installed.
  store: ""
  # For a service other than AWS.
  endpoint: ""
  # A Secret with AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION, unless the service account has a role.
  secret: ""

serviceAccountName: ""

# More flags for `cutcheck node`, such as --retention=30d.
extraArgs: []
extraEnv: []

service:
  type: ClusterIP

nodeSelector: {}
tolerations: []

# Pods that only check runs. They keep nothing, and suit machines that come and go.
workers:
  replicas: 0
  # Above 0, they scale from `replicas`, or 1, up to this many by the backlog.
  maxReplicas: 0
  # The external metric that has the sum of the nodes' cutcheck_backlog_jobs, and how much of it one core should have.
  metric: cutcheck_backlog_jobs
  jobsACore: 10
  cores: 1
  memory: 4Gi
  # With either of these they read logs straight from the bucket. Give them only the right to read it.
  bucketSecret: ""
  serviceAccountName: ""
  # More flags for `cutcheck worker`.
  extraArgs: []
  extraEnv: []
  nodeSelector: {}
  tolerations: []
