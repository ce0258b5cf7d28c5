{{/* Each part takes a list of the chart's root and a role. */}}

{{- define "homing.labels" -}}
{ app.kubernetes.io/name: homing, app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}, app.kubernetes.io/component: {{ last . }} }
{{- end }}

{{- define "homing.pod" }}
{{- $root := first . }}{{ $role := last . }}{{ $own := index $root.Values $role -}}
replicas: {{ $own.replicas }}
selector:
  matchLabels: {{ include "homing.labels" . }}
template:
  metadata:
    labels: {{ include "homing.labels" . }}
    annotations:
      checksum/settings: {{ include (print $root.Template.BasePath "/settings.yaml") $root | sha256sum | quote }}
  spec:
    terminationGracePeriodSeconds: {{ add $root.Values.terminationGracePeriodSeconds ($own.drainSeconds | default 0) }}
    serviceAccountName: {{ $own.serviceAccountName | default "default" }}
    automountServiceAccountToken: false
    enableServiceLinks: false
    imagePullSecrets: {{ toJson $root.Values.imagePullSecrets }}
    nodeSelector: {{ toJson $own.nodeSelector }}
    tolerations: {{ toJson $own.tolerations }}
    securityContext: { runAsNonRoot: true, fsGroup: 65532, seccompProfile: { type: RuntimeDefault } }
    topologySpreadConstraints:
      {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
      - topologyKey: {{ . }}
        maxSkew: 1
        whenUnsatisfiable: ScheduleAnyway
        labelSelector:
          matchLabels: {{ include "homing.labels" (list $root $role) }}
      {{- end }}
    volumes:
      - { name: state, emptyDir: {} }
      {{- if eq $role "backend" }}
      - { name: uploads, emptyDir: {} }
      {{- end }}
      - name: files
        projected:
          defaultMode: 0440
          sources:
            - secret: { name: {{ $root.Release.Name }}-settings }
            - secret: { name: {{ quote $root.Values.secrets.fleet }} }
            - secret:
                name: {{ quote $root.Values.secrets.certificate }}
                items: [{ key: tls.crt, path: server.pem }, { key: tls.key, path: server.key }]
            {{- if and (eq $role "backend") $root.Values.secrets.backend }}
            - secret: { name: {{ quote $root.Values.secrets.backend }} }
            {{- end }}
    containers:
      {{- include "homing.container" . | nindent 6 }}
      {{- if eq $role "balancer" }}{{ include "homing.container" (list $root "bridge") | nindent 6 }}{{ end }}
{{- end }}

{{- define "homing.container" }}
{{- $root := first . }}{{ $role := last . }}{{ $own := index $root.Values $role }}
{{- $admin := eq $role "bridge" | ternary 9465 9464 -}}
- name: {{ $role }}
  image: {{ required "Set `image` to where you have pushed Homing's image." $root.Values.image | quote }}
  args:
    - {{ $role }}
    {{- $host := contains ":" $root.Values.podNetwork | ternary "[$(POD_IP)]" "$(POD_IP)" }}
    - --tunnel={{ $host }}:{{ get (dict "balancer" 4434 "bridge" 4400 "backend" 5000) $role }}
    - --admin={{ $host }}:{{ $admin }}
    - --threads={{ $own.threads }}
    - --state=/var/lib/homing/{{ $role }}
    {{- with $own.drainSeconds }}
    - --set=backend.drain={{ int . }}s
    {{- end }}
    {{- if ne $role "backend" }}
    - --listen={{ $host }}:4433
    {{- end }}
    {{- if and (eq $role "balancer") (not (contains "routes_to" $root.Values.settings)) }}
    - --set=balancer.routes_to=["{{ contains ":" $root.Values.podNetwork | ternary "2001:db8::1" "198.51.100.1" }}"]
    {{- end }}
  env:
    - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
  ports:
    - { name: {{ $role }}-admin, containerPort: {{ $admin }} }
  readinessProbe: { httpGet: { path: /ready, port: {{ $admin }} }, periodSeconds: 1, failureThreshold: 2 }
  livenessProbe: { httpGet: { path: /live, port: {{ $admin }} }, timeoutSeconds: 5 }
  resources: {{ toJson $own.resources }}
  securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
  volumeMounts:
    - { name: files, mountPath: /etc/homing, readOnly: true }
    - { name: state, mountPath: /var/lib/homing }
    {{- if eq $role "backend" }}
    - { name: uploads, mountPath: /tmp }
    {{- end }}
{{- end }}
