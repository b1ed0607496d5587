{{- define "quorate.labels" -}}
app.kubernetes.io/name: quorate
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "quorate.nodeLabels" -}}
{{ include "quorate.labels" . }}
app.kubernetes.io/component: node
{{- end }}

{{- define "quorate.claimSpec" -}}
accessModes: [ReadWriteOnce]
{{- with .Values.storage.className }}
storageClassName: {{ . | quote }}
{{- end }}
resources:
  requests: {storage: {{ .Values.storage.size | quote }}}
{{- end }}

{{- define "quorate.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* It ends with volumeMounts, to which the StatefulSet appends. */}}
{{- define "quorate.containerSettings" -}}
image: {{ required "Set image" .Values.image | quote }}
resources: {{ toJson .Values.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: data, mountPath: /var/lib/quorate}
  - {name: config, mountPath: /etc/quorate/config, readOnly: true}
  - {name: certificates, mountPath: /etc/quorate/certificates, readOnly: true}
  - {name: temporary, mountPath: /tmp}
{{- end }}

{{- define "quorate.volumes" -}}
- {name: config, configMap: {name: {{ .Release.Name }}}}
- {name: certificates, secret: {secretName: {{ .Values.certificateSecret | quote }}, defaultMode: 0440}}
- {name: temporary, emptyDir: {}}
{{- end }}
