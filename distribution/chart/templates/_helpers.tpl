{{- define "seglog.labels" -}}
app.kubernetes.io/name: seglog
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "seglog.brokerLabels" -}}
{{ include "seglog.labels" . }}
app.kubernetes.io/component: broker
{{- end }}

{{- define "seglog.domain" -}}
{{ .Release.Name }}-brokers.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The first three brokers, so that adding brokers restarts none. */}}
{{- define "seglog.seeds" -}}
{{- range $id := until 3 }}{{ if $id }},{{ end }}{{ $.Release.Name }}-{{ $id }}.{{ include "seglog.domain" $ }}:9093{{ end }}
{{- end }}

{{- define "seglog.pod" -}}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
{{- range . }}
  - name: {{ quote . }}
{{- end }}
{{- end }}
nodeSelector: {{ toJson .Values.nodeSelector }}
tolerations: {{ toJson .Values.tolerations }}
{{- end }}

{{- define "seglog.container" -}}
image: "{{ required "image.repository is required" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Mounts the given files of the secret, and the given identity as client.pem. */}}
{{- define "seglog.volumes" -}}
- {name: tmp, emptyDir: {}}
{{- if .root.Values.security.secretName }}
- name: security
  secret:
    secretName: {{ quote .root.Values.security.secretName }}
    defaultMode: 0440
    items:
      - {key: {{ .identity }}, path: client.pem}
      {{- range .files }}
      - {key: {{ . }}, path: {{ . }}}
      {{- end }}
- {name: client, configMap: {name: {{ .root.Release.Name }}-client}}
{{- else if not .root.Values.security.allowUnauthenticated }}
{{- fail "set security.secretName, or security.allowUnauthenticated=true on a network where every pod is trusted" }}
{{- end }}
{{- end }}

{{- define "seglog.volumeMounts" -}}
- {name: tmp, mountPath: /tmp}
{{- if .Values.security.secretName }}
- {name: security, mountPath: /etc/seglog/security, readOnly: true}
- {name: client, mountPath: /etc/seglog/client, readOnly: true}
{{- end }}
{{- end }}

{{/* Lets seglog commands run in the container without options. */}}
{{- define "seglog.clientEnvironment" -}}
- {name: SEGLOG_BOOTSTRAP, value: {{ include "seglog.seeds" . | quote }}}
{{- if .Values.security.secretName }}
- {name: SEGLOG_CLIENT_CONFIG, value: /etc/seglog/client/client.properties}
{{- end }}
{{- end }}
