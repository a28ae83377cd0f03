{{- define "tollgate.labels" -}}
app.kubernetes.io/name: tollgate
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "tollgate.memberSelector" -}}
matchLabels: {{- include "tollgate.labels" . | nindent 2 }}
matchExpressions:
  - { key: app.kubernetes.io/component, operator: In, values: [node, witness] }
{{- end }}

{{/* It ends within the list of volumes, so that the caller can add its own. */}}
{{- define "tollgate.pod" -}}
automountServiceAccountToken: false
# Kubernetes would set variables named after the services, such as TOLLGATE_EAST_1_PORT.
enableServiceLinks: false
serviceAccountName: {{ .Values.archive.serviceAccount | default "default" | quote }}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 740
  runAsGroup: 740
  fsGroup: 740
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
volumes:
  {{- range $path, $claim := .Values.archive.claims }}
  - { name: "archive-{{ $claim }}", persistentVolumeClaim: { claimName: {{ quote $claim }} } }
  {{- end }}
{{- end }}

{{/* It ends within the list of mounts. */}}
{{- define "tollgate.container" -}}
name: tollgate
image: {{ required "set `image` to one that you have built from deploy/Dockerfile" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
terminationMessagePolicy: FallbackToLogsOnError
{{- with .Values.archive.credentialsSecret }}
envFrom: [{ secretRef: { name: {{ quote . }} } }]
{{- end }}
volumeMounts:
  - { name: settings, mountPath: /etc/tollgate, readOnly: true }
  {{- range $path, $claim := .Values.archive.claims }}
  - { name: "archive-{{ $claim }}", mountPath: {{ quote $path }} }
  {{- end }}
{{- end }}
