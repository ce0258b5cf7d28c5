apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  {{- if ne .Values.service.type "ClusterIP" }}
  # This keeps the phones' addresses.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{ include "homing.labels" (list . "balancer") }}
  ports:
    - { name: quic, protocol: UDP, port: {{ .Values.service.port }}, targetPort: 4433 }
    - { name: bridge, protocol: TCP, port: {{ .Values.service.port }}, targetPort: 4433 }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-balancers
spec:
  clusterIP: None
  # Nodes become ready by finding each other.
  publishNotReadyAddresses: true
  selector: {{ include "homing.labels" (list . "balancer") }}
