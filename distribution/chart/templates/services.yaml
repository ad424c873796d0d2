# Names each broker, also before it is ready and while it stops.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-brokers
  labels: {{- include "seglog.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "seglog.brokerLabels" . | nindent 4 }}
  ports:
    - {name: http, port: 9094}
---
# The bootstrap address of clients.
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "seglog.labels" . | nindent 4 }}
spec:
  selector: {{- include "seglog.brokerLabels" . | nindent 4 }}
  ports:
    - {name: kafka, port: 9092}
    - {name: native, port: 9093}
    - {name: http, port: 9094}
