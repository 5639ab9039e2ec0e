{{- define "cutcheck.selector" -}}
app.kubernetes.io/name: cutcheck
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* What follows a pod's name in its lasting address. */}}
{{- define "cutcheck.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "cutcheck.keepers" -}}
{{- range $index := until (int .Values.keepers) -}}
{{ if $index }},{{ end }}{{ $.Release.Name }}-{{ $index }}.{{ include "cutcheck.domain" $ }}
{{- end }}
{{- end }}

{{/* No Service, policy or rule of the nodes may select a worker. */}}
{{- define "cutcheck.workerSelector" -}}
app.kubernetes.io/name: cutcheck-worker
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}
