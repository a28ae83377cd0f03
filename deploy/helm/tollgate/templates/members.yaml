{{- if not (and .Values.nodes .Values.witnesses) }}{{ fail "list the cluster's `nodes` and `witnesses`" }}{{ end }}
{{- /* Each member has a StatefulSet of its own, so that it can read only its own keys. */}}
{{- range $role, $members := dict "node" .Values.nodes "witness" .Values.witnesses }}
{{- $size := index $.Values $role }}
{{- range $members }}
{{- $name := printf "%s-%s" $.Release.Name (required "each member needs a name" .name) }}
{{- $zone := required "each member needs a zone" .zone }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ quote $name }}
  labels: {{- include "tollgate.labels" $ | nindent 4 }}
spec:
  # A member becomes ready only once the others have reached it.
  publishNotReadyAddresses: true
  selector: { tollgate/member: {{ quote $name }} }
  ports:
    - { name: api, port: 7400 }
    - { name: peer, port: 8400 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote $name }}
  labels: {{- include "tollgate.labels" $ | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ quote $name }}
  # Otherwise an upgrade of the chart would restart every zone at once.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { tollgate/member: {{ quote $name }} }
  template:
    metadata:
      labels: {{- include "tollgate.labels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $role }}
        tollgate/member: {{ quote $name }}
        tollgate/zone: {{ quote $zone }}
    spec: {{- include "tollgate.pod" $ | nindent 6 }}
        - { name: settings, secret: { secretName: {{ quote $name }}, defaultMode: 288 } } # 0440
      {{- with $.Values.zoneLabel }}
      nodeSelector: { {{ quote . }}: {{ quote $zone }} }
      {{- end }}
      {{- if $.Values.oneToAMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {{- include "tollgate.memberSelector" $ | nindent 16 }}
      {{- end }}
      containers:
        - args: [node, --config, /etc/tollgate/node.toml, --data-dir, /var/lib/tollgate/data, --set, first_data=.]
          {{- include "tollgate.container" $ | nindent 10 }}
            - { name: data, mountPath: /var/lib/tollgate }
          resources: {{ toJson $size.resources }}
          ports:
            - { name: api, containerPort: 7400 }
            - { name: peer, containerPort: 8400 }
          # There is no probe of liveness. A stuck node exits by itself, and restarts that nobody paces could stop a shard.
          readinessProbe:
            httpGet: { path: /readyz, port: api, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $size.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote $size.storage }} }
{{- end }}
{{- end }}
