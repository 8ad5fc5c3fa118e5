{{/* The DNS name of a pod, from a list of the root context, the role and the ordinal. */}}
{{- define "pennon.host" -}}
{{- $release := (index . 0).Release -}}
{{- $name := printf "%s-%s" $release.Name (index . 1) -}}
{{ $name }}-{{ index . 2 }}.{{ $name }}.{{ $release.Namespace }}.svc
{{- end }}

{{/* From a list of the root context and the role. */}}
{{- define "pennon.labels" -}}
app.kubernetes.io/name: pennon
app.kubernetes.io/instance: {{ (index . 0).Release.Name }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{/* Each key of a map as a variable, from a list of the variables' prefix and the map. */}}
{{- define "pennon.variables" -}}
{{- $prefix := index . 0 -}}
{{- range $key, $value := index . 1 }}
- name: {{ $prefix }}{{ upper $key }}
  value: {{ toString $value | quote }}
{{- end }}
{{- end }}
