{{- if not .Values.format }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- if lt (len .spec.volumeClaimTemplates) 2 }}
{{- fail "The StatefulSet has no witness claim, and its claim templates cannot change. Follow 'Upgrade from 0.4' in docs/operations/kubernetes.md" }}
{{- end }}
{{- end }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "quorate.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after the others have reached it.
  publishNotReadyAddresses: true
  selector: {{- include "quorate.nodeLabels" . | nindent 4 }}
  ports:
    - {name: quorate, port: 7450}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "quorate.labels" . | nindent 4 }}
spec:
  # Two nodes can have the majority of a group.
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "quorate.nodeLabels" . | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "quorate.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ len .Values.zones }}
  # No node is ready before a majority runs.
  podManagementPolicy: Parallel
  # A node gets its leaders back after 10 s.
  minReadySeconds: 15
  selector:
    matchLabels: {{- include "quorate.nodeLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "quorate.nodeLabels" . | nindent 8 }}
      annotations:
        # A change of these settings restarts the nodes, one at a time.
        checksum/settings: {{ print .Values.runtime .Values.coordinator | sha256sum | quote }}
    spec:
      {{- include "quorate.podSettings" . | nindent 6 }}
      terminationGracePeriodSeconds: 30
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {key: {{ .Values.zoneLabel | quote }}, operator: In, values: {{ uniq .Values.zones | toJson }}}
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "quorate.nodeLabels" . | nindent 18 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: {{ .Values.zoneLabel | quote }}
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "quorate.nodeLabels" . | nindent 14 }}
      containers:
        - name: node
          args: [serve]
          env:
            - {name: QUORATE_NODE_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: QUORATE_JAVA_OPTIONS, value: {{ .Values.javaOptions | quote }}}
          ports:
            - {name: quorate, containerPort: 7450}
          startupProbe:
            httpGet: {path: /health, port: quorate, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 6
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /health, port: quorate, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 6
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: quorate, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 6
          {{- include "quorate.containerSettings" . | nindent 10 }}
            - {name: witness, mountPath: /var/cache/quorate}
      volumes: {{- include "quorate.volumes" . | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "quorate.claimSpec" . | nindent 8 }}
    # Its file reveals that the data volume was restored from a snapshot, so it must never be restored itself.
    - metadata: {name: witness}
      spec: {{- include "quorate.claimSpec" . | nindent 8 }}
{{- end }}
