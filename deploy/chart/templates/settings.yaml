# The ledger's URL may hold a password.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-settings
stringData:
  homing.toml: |
    fleet.balancers = ["{{ .Release.Name }}-balancers:4434"]
    fleet.backend_network = {{ required "Set `podNetwork` to the cluster's pod network." .Values.podNetwork | quote }}
    fleet.quorum = {{ div .Values.balancer.replicas 2 | add1 }}
    {{- .Values.settings | trimPrefix "\ufeff" | nindent 4 }}
