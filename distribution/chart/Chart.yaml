apiVersion: v2
name: seglog
description: A Kafka-compatible streaming log
type: application
version: 0.5.0
appVersion: 0.5.0
# The broker id is the pod index label.
kubeVersion: ">=1.28.0-0"
