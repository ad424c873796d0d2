# Not a hook: helm --wait would run a hook only after the brokers are ready, which needs this job.
# It has no effect on an initialized cluster.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ trunc 49 .Release.Name }}-init-{{ printf "%s %t %s" .Chart.Version .Release.IsInstall (toJson .Values) | sha256sum | trunc 8 }}
  labels: {{- include "seglog.labels" . | nindent 4 }}
spec:
  backoffLimit: 100
  template:
    metadata:
      labels: {{- include "seglog.labels" . | nindent 8 }}
    spec:
      {{- include "seglog.pod" . | nindent 6 }}
      automountServiceAccountToken: false
      restartPolicy: OnFailure
      containers:
        - name: init
          {{- include "seglog.container" . | nindent 10 }}
          resources: {requests: {cpu: 100m, memory: 512Mi}, limits: {memory: 512Mi}}
          command:
            - seglog
            - cluster
            - init
            - --brokers={{ int .Values.brokers }}
            - --timeout=10m
            {{- if and .Release.IsInstall .Values.shards }}
            - --shards={{ int .Values.shards }}
            {{- end }}
          env:
            {{- include "seglog.clientEnvironment" . | nindent 12 }}
            - {name: SEGLOG_JAVA_OPTIONS, value: -Dsun.net.inetaddr.negative.ttl=1}
          volumeMounts: {{- include "seglog.volumeMounts" . | nindent 12 }}
      volumes: {{- include "seglog.volumes" (dict "root" . "identity" "admin.pem" "files" (list "ca.pem")) | nindent 8 }}
