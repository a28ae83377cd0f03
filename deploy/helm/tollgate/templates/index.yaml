{{- if .Values.index.enabled }}
{{- $name := printf "%s-index" .Release.Name }}
{{- $index := .Values.index }}
{{- /* It faces merchants, so it gets none of the archive's mounts or credentials. */}}
{{- $apart := dict "Values" (set (pick .Values "image" "imagePullSecrets" "tolerations") "archive" dict) }}
{{- $endpoints := list }}
{{- range .Values.nodes }}
{{- $endpoints = append $endpoints (printf "https://%s-%s.%s.svc:7400" $.Release.Name .name $.Release.Namespace) }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ quote $name }}
  labels: {{- include "tollgate.labels" . | nindent 4 }}
spec:
  # There is no other process to turn to, and Prometheus must reach one that is not ready.
  publishNotReadyAddresses: true
  selector: {{- include "tollgate.labels" . | nindent 4 }}
    app.kubernetes.io/component: index
  ports:
    - { name: api, port: 11400 }
    - { name: metrics, port: 11401 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote $name }}
  labels: {{- include "tollgate.labels" . | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ quote $name }}
  # The index is upgraded after the nodes.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: {{- include "tollgate.labels" . | nindent 6 }}
      app.kubernetes.io/component: index
  template:
    metadata:
      labels: {{- include "tollgate.labels" . | nindent 8 }}
        app.kubernetes.io/component: index
    spec: {{- include "tollgate.pod" $apart | nindent 6 }}
        - { name: settings, secret: { secretName: {{ quote $name }}, defaultMode: 288 } } # 0440
        - { name: scratch, emptyDir: {} }
      # A stop may take a minute to close the SQLite files.
      terminationGracePeriodSeconds: 70
      containers:
        - args:
            - index
            - --listen=0.0.0.0:11400
            - --metrics-listen=0.0.0.0:11401
            - --endpoints={{ join "," $endpoints }}
            - --ca=/etc/tollgate/ca.pem
            - --token-file=/etc/tollgate/token
            - --tls-certificate=/etc/tollgate/index.pem
            - --tls-key=/etc/tollgate/index.key
            {{- if not $index.databasesSecret }}
            - --database=/var/lib/tollgate/index/
            {{- end }}
            {{- range $index.args }}
            - {{ quote . }}
            {{- end }}
          {{- include "tollgate.container" $apart | nindent 10 }}
            - { name: scratch, mountPath: /tmp }
          {{- with $index.databasesSecret }}
          envFrom: [{ secretRef: { name: {{ quote . }} } }]
          {{- else }}
            - { name: data, mountPath: /var/lib/tollgate }
          {{- end }}
          resources: {{ toJson $index.resources }}
          ports:
            - { name: api, containerPort: 11400 }
            - { name: metrics, containerPort: 11401 }
          # There is no probe of liveness, since a start may rightly take long to upgrade the databases.
          readinessProbe:
            httpGet: { path: /readyz, port: api, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 5
  {{- if not $index.databasesSecret }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $index.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote $index.storage }} }
  {{- end }}
{{- end }}
