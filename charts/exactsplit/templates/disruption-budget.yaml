apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ include "exactsplit.labels" . }}
spec:
  selector:
    matchLabels: {{ include "exactsplit.labels" . }}
  maxUnavailable: {{ toJson .Values.maxUnavailable }}
  # No worker is ready during a store outage, which must not block the drain of a node.
  unhealthyPodEvictionPolicy: AlwaysAllow
