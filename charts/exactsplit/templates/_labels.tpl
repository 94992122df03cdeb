{{- define "exactsplit.labels" -}}
{{ dict "app.kubernetes.io/name" "exactsplit" "app.kubernetes.io/instance" .Release.Name | toJson }}
{{- end }}
