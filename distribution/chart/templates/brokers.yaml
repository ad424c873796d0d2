{{- /* The name of a service starts with a letter, and a pod's revision label adds 11 characters. */}}
{{- if not (regexMatch "^[a-z][-a-z0-9]{0,51}$" .Release.Name) }}
{{- fail (printf "release name %s must start with a letter, and have at most 52 letters, digits and hyphens" .Release.Name) }}
{{- end }}
{{- $scheme := .Values.security.secretName | empty | ternary "HTTP" "HTTPS" }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "seglog.brokerLabels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-brokers
  replicas: {{ int .Values.brokers }}
  # No broker is ready before the others run. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  selector:
    matchLabels: {{- include "seglog.brokerLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "seglog.brokerLabels" . | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      {{- include "seglog.pod" . | nindent 6 }}
      serviceAccountName: {{ quote .Release.Name }}
      # After the wait, the broker hands its work over for up to 60 seconds.
      terminationGracePeriodSeconds: {{ add .Values.safeStopTimeoutSeconds 90 }}
      topologySpreadConstraints:
        - topologyKey: {{ quote .Values.topology.datacenterLabel }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "seglog.brokerLabels" . | nindent 14 }}
        - topologyKey: {{ quote .Values.topology.rackLabel }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "seglog.brokerLabels" . | nindent 14 }}
      initContainers:
        - name: read-topology
          {{- include "seglog.container" . | nindent 10 }}
          resources: {{ toJson .Values.resources }}
          command:
            - bash
            - -euo
            - pipefail
            - -c
            - |
              account=/var/run/secrets/kubernetes.io/serviceaccount
              host=$KUBERNETES_SERVICE_HOST
              [[ $host != *:* ]] || host=[$host]
              curl --silent --show-error --fail --max-time 30 --cacert $account/ca.crt \
                --header @<(echo -n 'Authorization: Bearer '; cat $account/token) \
                "https://$host:$KUBERNETES_SERVICE_PORT/api/v1/nodes/$NODE_NAME" |
                jq --raw-output '
                  def read_label(key): .metadata.labels[key] // error("node \(.metadata.name) has no label \(key)");
                  "datacenter=\(read_label(env.DATACENTER_LABEL))", "rack=\(read_label(env.RACK_LABEL))"' >/tmp/topology.properties
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: DATACENTER_LABEL, value: {{ quote .Values.topology.datacenterLabel }}}
            - {name: RACK_LABEL, value: {{ quote .Values.topology.rackLabel }}}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
      containers:
        - name: broker
          {{- include "seglog.container" . | nindent 10 }}
          resources: {{ toJson .Values.resources }}
          command: [seglog, server, --config, /tmp/topology.properties]
          env:
            {{- include "seglog.clientEnvironment" . | nindent 12 }}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: SEGLOG_BROKER_ID, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
            {{- if not (hasKey .Values.settings "cores") }}
            - {name: SEGLOG_CORES, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
            {{- end }}
            # A pod's address changes at each restart, and the JVM would cache the old one for 30 seconds.
            - {name: SEGLOG_JAVA_OPTIONS, value: {{ printf "-Dsun.net.inetaddr.ttl=2 -Dsun.net.inetaddr.negative.ttl=1 %s" .Values.javaOptions | trim | quote }}}
            {{- $fixed := dict "data.dir" "/var/lib/seglog/data" "listen.host" "0.0.0.0" "seeds" (include "seglog.seeds" .) }}
            {{- $_ := set $fixed "advertised.host" (printf "$(POD_NAME).%s" (include "seglog.domain" .)) }}
            {{- if .Values.security.secretName }}
            {{- $_ := set $fixed "security.dir" "/etc/seglog/security" }}
            {{- else }}
            {{- $_ := set $fixed "security.allow.unauthenticated" "true" }}
            {{- end }}
            {{- range concat (keys $fixed) (list "broker.id" "datacenter" "rack" "port" "kafka.port" "http.port" "security.dir") }}
            {{- if hasKey $.Values.settings . }}{{ fail (printf "the chart assigns %s; remove it from settings" .) }}{{ end }}
            {{- end }}
            {{- $defaults := dict "cluster.id" (printf "%s.%s" .Release.Name .Release.Namespace) }}
            {{- range $key, $value := mergeOverwrite $defaults .Values.settings $fixed }}
            - name: {{ printf "SEGLOG_%s" (upper $key | replace "." "_") | quote }}
              value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}
            {{- end }}
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: native, containerPort: 9093}
            - {name: http, containerPort: 9094}
          startupProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 5
          lifecycle:
            preStop:
              exec:
                command:
                  - bash
                  - -c
                  - |
                    export SEGLOG_BOOTSTRAP=$SEGLOG_ADVERTISED_HOST:9093
                    # The broker's heap options would apply to the command too.
                    unset SEGLOG_JAVA_OPTIONS
                    until seglog broker status "$SEGLOG_BROKER_ID"; do
                      ((SECONDS < {{ int .Values.safeStopTimeoutSeconds }})) || exit 1
                      sleep 1
                    done
          volumeMounts:
            {{- include "seglog.volumeMounts" . | nindent 12 }}
            - {name: data, mountPath: /var/lib/seglog}
      {{- $files := list "ca.pem" "broker.pem" "gossip.keys" "users.conf" "access.conf" }}
      {{- range list "security.oauth.jwks" "security.oauth.jwks.ca" }}
      {{- /* A URL, or a path outside the security directory, is no key of the secret. */}}
      {{- $file := get $.Values.settings . | toString | trim | clean | trimPrefix "/etc/seglog/security/" }}
      {{- if and (ne $file ".") (not (contains "/" $file)) }}{{ $files = append $files $file | uniq }}{{ end }}
      {{- end }}
      volumes: {{- include "seglog.volumes" (dict "root" . "identity" "status.pem" "files" $files) | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ quote .Values.storage.size }}}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "seglog.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "seglog.brokerLabels" . | nindent 6 }}
