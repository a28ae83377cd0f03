apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "tollgate.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector: {{- include "tollgate.memberSelector" . | nindent 4 }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "tollgate.labels" . | nindent 4 }}
spec:
  podSelector: {{- include "tollgate.memberSelector" . | nindent 4 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 7400 }]
    - ports: [{ port: 8400 }]
      from:
        - podSelector:
            matchLabels: {{- include "tollgate.labels" . | nindent 14 }}
