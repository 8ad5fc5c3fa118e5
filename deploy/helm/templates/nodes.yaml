{{- $_ := required "set store.endpoint" .Values.store.endpoint }}
{{- $_ := required "set store.bucket" .Values.store.bucket }}
{{- if not (or .Values.tlsSecretName .Values.allowPlaintext) }}
{{- fail "set tlsSecretName, or allowPlaintext on a trusted network" }}
{{- end }}
{{- $scheme := .Values.tlsSecretName | empty | ternary "http" "https" }}
{{- $peers := list }}
{{- $catalogAddresses := list }}
{{- range $id := untilStep 1 (add1 .Values.catalog.replicas | int) 1 }}
{{- $address := printf "%s:7400" (include "pennon.host" (list $ "catalog" $id)) }}
{{- $peers = append $peers (printf "%d=%s" $id $address) }}
{{- $catalogAddresses = append $catalogAddresses $address }}
{{- end }}
{{- $cacheHost := include "pennon.host" (list $ "cache" "$(PENNON_NODE_ID)") }}
{{- $roles := dict
  "catalog" (dict
    "firstId" 1
    "ports" (dict "rpc" 7400 "metrics" 7409)
    "config" (dict "peers" (join "," $peers) "create_cluster" .Values.createCluster))
  "cache" (dict
    "firstId" 101
    "ports" (dict "http" 7500 "rpc" 7501 "metrics" 7509)
    "config" (dict
      "catalog_addresses" (join "," $catalogAddresses)
      "advertised_url" (printf "%s://%s:7500" $scheme $cacheHost)
      "advertised_rpc_address" (printf "%s:7501" $cacheHost))) }}
{{- range $role, $settings := $roles }}
{{- $values := index $.Values $role }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $labels := include "pennon.labels" (list $ $role) }}
{{- $config := merge (deepCopy $values.config) $settings.config (dict "data_dir" "/var/lib/pennon/data" "log_format" "json") }}
{{- range $portName, $port := $settings.ports }}
{{- $_ := set $config (printf "%s_address" $portName) (printf "0.0.0.0:%d" $port) }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    {{- range $portName, $port := $settings.ports }}
    - {name: {{ $portName }}, port: {{ $port }}}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  # A shard has two copies, and three voters need two.
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $values.replicas }}
  # A pod's ordinal is its node_id.
  ordinals: {start: {{ $settings.firstId }}}
  # No voter is ready before a majority runs. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      serviceAccountName: {{ $.Values.serviceAccountName }}
      # A Service named pennon would otherwise set PENNON_* variables.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: {{ $.Values.zoneCount }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: {{ $role }}
          image: {{ required "set image" $.Values.image | quote }}
          command: [pennon, {{ $role }}]
          envFrom:
            - secretRef: {name: {{ required "set secretName" $.Values.secretName | quote }}}
          env:
            - name: PENNON_NODE_ID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
            - name: PENNON_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
            {{- include "pennon.variables" (list "PENNON_" $config) | trim | nindent 12 }}
            {{- include "pennon.variables" (list "PENNON_STORE_" $.Values.store) | trim | nindent 12 }}
            {{- if $.Values.tlsSecretName }}
            - {name: PENNON_TLS_CERTIFICATE_FILE, value: /etc/pennon/tls/tls.crt}
            - {name: PENNON_TLS_PRIVATE_KEY_FILE, value: /etc/pennon/tls/tls.key}
            - {name: PENNON_TLS_CA_FILE, value: /etc/pennon/tls/ca.crt}
            {{- else }}
            - {name: PENNON_ALLOW_PLAINTEXT, value: "true"}
            {{- end }}
          ports:
            {{- range $portName, $port := $settings.ports }}
            - {name: {{ $portName }}, containerPort: {{ $port }}}
            {{- end }}
          readinessProbe:
            httpGet: {path: /ready, port: metrics, scheme: {{ upper $scheme }}}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /health, port: metrics, scheme: {{ upper $scheme }}}
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{ toJson $values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/pennon}
            {{- if $.Values.tlsSecretName }}
            - {name: tls, mountPath: /etc/pennon/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: {{ $.Values.tlsSecretName | quote }}}
            {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ $values.storage }}}
{{- end }}
---
# The first URL of clients.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "pennon.labels" (list $ "cache") | nindent 4 }}
spec:
  selector: {{- include "pennon.labels" (list $ "cache") | nindent 4 }}
  ports:
    - {name: http, port: 7500}
