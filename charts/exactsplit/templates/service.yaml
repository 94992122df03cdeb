# The clients' address. Workers find each other through the store.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ include "exactsplit.labels" . }}
spec:
  selector: {{ include "exactsplit.labels" . }}
  ports:
    - {name: api, port: 7400, targetPort: api}
