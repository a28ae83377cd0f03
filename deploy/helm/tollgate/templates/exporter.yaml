apiVersion: apps/v1
kind: Deployment
metadata:
  name: "{{ .Release.Name }}-export"
  labels: {{- include "tollgate.labels" . | nindent 4 }}
spec:
  replicas: 1
  strategy: { type: Recreate }
  selector:
    matchLabels: {{- include "tollgate.labels" . | nindent 6 }}
      app.kubernetes.io/component: exporter
  template:
    metadata:
      labels: {{- include "tollgate.labels" . | nindent 8 }}
        app.kubernetes.io/component: exporter
    spec: {{- include "tollgate.pod" . | nindent 6 }}
        - { name: settings, secret: { secretName: "{{ .Release.Name }}-export" } }
        - { name: scratch, emptyDir: {} }
      containers:
        - args: [export, --config, /etc/tollgate/shared.toml]
          {{- include "tollgate.container" . | nindent 10 }}
            - { name: scratch, mountPath: /tmp }
          resources: {{ toJson .Values.exporter.resources }}
