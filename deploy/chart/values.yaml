# Where you have pushed the image that deploy/package/build makes.
image: ""
imagePullSecrets: []
# The cluster's pod network, as "10.244.0.0/16".
podNetwork: ""

# Secrets that you make. Their files appear in /etc/homing.
secrets:
  # It holds fleet.secret.
  fleet: homing-fleet
  # It has the type kubernetes.io/tls, as cert-manager's do. A renewal needs no restart.
  certificate: homing-certificate
  # It holds the courier's token.key, and any other file that the backends' settings name. With no such file, make this "".
  backend: homing-backend

# More of homing.toml. Write the keys of `fleet` with dots, before any table.
settings: ""

# Each of these pods has a balancer and a bridge. The quorum follows from `replicas`.
balancer:
  replicas: 3
  resources: { requests: { cpu: 2, memory: 256Mi } }
  threads: 2
  nodeSelector: {}
  tolerations: []
# If `settings` has [http3], it serves web clients too. Then add `bridge.web_memory_mib` to its memory.
bridge:
  resources: { requests: { cpu: 500m, memory: 512Mi } }
  threads: 1
backend:
  replicas: 3
  resources: { requests: { cpu: 2, memory: 2Gi } }
  threads: 2
  nodeSelector: {}
  tolerations: []
  # How long an old pod keeps its long streams, beside its successor. Unset, `backend.drain` says.
  drainSeconds: null
  # For a bucket that takes a web identity.
  serviceAccountName: default

# Keep it above the longest drain. Backends get `drainSeconds` more. A node exits as soon as it is empty.
terminationGracePeriodSeconds: 330

service:
  type: LoadBalancer
  port: 443
  annotations: {}
