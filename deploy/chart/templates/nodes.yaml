# A StatefulSet never runs more than its replicas, as the quorum requires.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-balancer
spec:
  serviceName: {{ .Release.Name }}-balancers
  podManagementPolicy: Parallel
  {{- include "homing.pod" (list . "balancer") | nindent 2 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-backend
spec:
  strategy:
    rollingUpdate: { maxUnavailable: 0, maxSurge: 25% }
  {{- include "homing.pod" (list . "backend") | nindent 2 }}
{{- range $role, $most := dict "balancer" 1 "backend" "10%" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: {{ $most }}
  selector:
    matchLabels: {{ include "homing.labels" (list $ $role) }}
{{- end }}
