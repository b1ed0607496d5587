{{- if .Values.format }}
{{- if .Release.IsUpgrade }}
{{- fail "format is only for the installation, because a formatted node forgets its votes. Add --set format=false" }}
{{- end }}
{{- range $index, $zone := .Values.zones }}
---
# The StatefulSet finds this claim by its name. The job's zone decides where the volume is.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $.Release.Name }}-{{ $index }}
  labels: {{- include "quorate.nodeLabels" $ | nindent 4 }}
  annotations: {helm.sh/resource-policy: keep}
spec: {{- include "quorate.claimSpec" $ | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-format-{{ $index }}
  labels: {{- include "quorate.labels" $ | nindent 4 }}
spec:
  backoffLimit: 0
  template:
    spec:
      {{- include "quorate.podSettings" $ | nindent 6 }}
      restartPolicy: Never
      nodeSelector: { {{- $.Values.zoneLabel | quote }}: {{ $zone | quote }}}
      containers:
        - name: format
          args: [format]
          env:
            - {name: QUORATE_NODE_NAME, value: "{{ $.Release.Name }}-{{ $index }}"}
          {{- include "quorate.containerSettings" $ | nindent 10 }}
      volumes:
        - {name: data, persistentVolumeClaim: {claimName: "data-{{ $.Release.Name }}-{{ $index }}"}}
        {{- include "quorate.volumes" $ | nindent 8 }}
{{- end }}
{{- end }}
