# Required: the reference to which the result of `make image` was pushed.
image: ""
imagePullSecrets: []
# Required: s3://BUCKET/PREFIX, or a directory in one of `volumeMounts` that all workers share.
store: ""
# The Secret whose key `credentials` is the file of `exactsplit cluster credentials`.
credentialsSecret: exactsplit-credentials

replicas: 3
# The workers that a node drain may evict at once.
maxUnavailable: 1
# "::" on a cluster whose pods have IPv6 addresses.
listenHost: 0.0.0.0

# A worker derives --threads and --memory-limit from the limits.
resources:
  limits: {cpu: 4, memory: 16Gi}

# Each worker's volume. Prefer a class of local SSDs. Kubernetes does not let an upgrade change these two.
cache:
  sizeGiB: 100
  storageClassName: ""

# Further options of `exactsplit worker`.
extraArgs: []

# These are copied to the pod or its container.
env: []
envFrom: []
volumes: []
volumeMounts: []
serviceAccountName: ""
podAnnotations: {}
nodeSelector: {}
tolerations: []
