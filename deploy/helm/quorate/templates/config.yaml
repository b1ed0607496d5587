{{- $nodeCount := len .Values.zones }}
{{- if or (lt $nodeCount (int .Values.replicasPerGroup)) (lt (len (uniq .Values.zones)) 3) }}
{{- fail "zones needs an entry for each node: at least replicasPerGroup entries, in at least three zones" }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "quorate.labels" . | nindent 4 }}
data:
  {{- range $index := until $nodeCount }}
  node-{{ add1 $index }}.toml: |
    node_id = {{ add1 $index }}
    data_directory = "/var/lib/quorate/data"

    [cluster]
    id = {{ required "Set clusterId" $.Values.clusterId | quote }}
    group_count = {{ $.Values.groupCount }}
    replicas_per_group = {{ $.Values.replicasPerGroup }}
    {{- range $peerIndex, $zone := $.Values.zones }}

    [[cluster.nodes]]
    id = {{ add1 $peerIndex }}
    address = "{{ $.Release.Name }}-{{ $peerIndex }}.{{ $.Release.Name }}.{{ $.Release.Namespace }}.svc:7450"
    zone = {{ $zone | quote }}
    {{- end }}

    [tls]
    ca_certificate_file = "/etc/quorate/certificates/ca.pem"
    certificate_file = "/etc/quorate/certificates/node-{{ add1 $index }}.pem"
    private_key_file = "/etc/quorate/certificates/node-{{ add1 $index }}.key"

    [runtime]
    listen_address = "0.0.0.0:7450"
    {{- $.Values.runtime | nindent 4 }}
    [coordinator]
    {{- $.Values.coordinator | nindent 4 }}
  {{- end }}
