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
  # It holds token.key, and any other file that the backends' settings name.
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
bridge:
  resources: { requests: { cpu: 500m, memory: 512Mi } }
  threads: 1
backend:
  replicas: 3
  resources: { requests: { cpu: 2, memory: 2Gi } }
  threads: 2
  nodeSelector: {}
  tolerations: []
  # For a bucket that takes a web identity.
  serviceAccountName: default

# Keep it above the longest drain. A node exits as soon as it is empty.
terminationGracePeriodSeconds: 330

service:
  type: LoadBalancer
  port: 443
  annotations: {}
