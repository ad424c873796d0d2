apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "seglog.labels" . | nindent 4 }}
---
# A pod reads the topology labels of its node.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: seglog:{{ .Release.Namespace }}:{{ .Release.Name }}
  labels: {{- include "seglog.labels" . | nindent 4 }}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: seglog:{{ .Release.Namespace }}:{{ .Release.Name }}
  labels: {{- include "seglog.labels" . | nindent 4 }}
roleRef:
  apiGroup: rbac.authorization.k8s.io
  kind: ClusterRole
  name: seglog:{{ .Release.Namespace }}:{{ .Release.Name }}
subjects:
  - {kind: ServiceAccount, name: {{ quote .Release.Name }}, namespace: {{ quote .Release.Namespace }}}
{{- if .Values.security.secretName }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-client
  labels: {{- include "seglog.labels" . | nindent 4 }}
data:
  client.properties: |
    tls.ca=/etc/seglog/security/ca.pem
    tls.identity=/etc/seglog/security/client.pem
{{- end }}
