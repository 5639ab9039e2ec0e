{{- if and (gt (int .Values.replicas) 0) (lt (int .Values.replicas) (int .Values.keepers)) }}
{{- fail "replicas must be at least keepers, or 0 to stop the cluster" }}
{{- end }}
{{- /* Before 1.34, the controller ignores minReadySeconds for pods that start in parallel. */}}
{{- $pausesItself := semverCompare "<1.34.0-0" .Capabilities.KubeVersion.Version }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "cutcheck.selector" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.replicas }}
  # No node is ready alone, so starting them in turn would hang.
  podManagementPolicy: Parallel
  # A rollout takes one pod at a time, and gives each this long to get warm.
  minReadySeconds: 90
  selector:
    matchLabels: {{- include "cutcheck.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "cutcheck.selector" . | nindent 8 }}
    spec:
      # A node that stops first finishes the checks that it has begun.
      terminationGracePeriodSeconds: {{ ternary 150 60 $pausesItself }}
      enableServiceLinks: false
      automountServiceAccountToken: false
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ . | quote }}
      {{- end }}
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      # Losing a machine must cost only one node. Give a large machine's node more cores.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "cutcheck.selector" . | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "cutcheck.selector" . | nindent 14 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          args:
            - node
            - --data=/var/lib/cutcheck
            - --credentials=/etc/cutcheck/credentials
            - --listen=0.0.0.0
            - --host=$(POD_NAME).{{ include "cutcheck.domain" . }}
            - --id=$(POD_NAME)
            - --zone=$(POD_ZONE)
            - --keepers={{ include "cutcheck.keepers" . }}
            - --cores={{ .Values.cores }}
            {{- with .Values.bucket.store }}
            - {{ print "--store=" . | quote }}
            {{- end }}
            {{- with .Values.bucket.endpoint }}
            - {{ print "--store-endpoint=" . | quote }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ . | quote }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # Empty, unless this Kubernetes copies a machine's zone to its pods.
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # A new pod has a new address, and Java would remember the old one for 30 s.
            - name: JAVA_OPTS
              value: -Dsun.net.inetaddr.ttl=2 -Dsun.net.inetaddr.negative.ttl=1
            {{- range .Values.extraEnv }}
            - {{ toJson . }}
            {{- end }}
          {{- with .Values.bucket.secret }}
          envFrom:
            - secretRef: {name: {{ . | quote }}}
          {{- end }}
          {{- if $pausesItself }}
          # It goes on as a member meanwhile, so that the pod before it can get warm.
          lifecycle:
            preStop: {exec: {command: [sleep, "90"]}}
          {{- end }}
          ports:
            - {name: https, containerPort: 7700}
          resources:
            requests: {cpu: {{ .Values.cores | quote }}, memory: {{ .Values.memory | quote }}}
            limits: {memory: {{ .Values.memory | quote }}}
          # Only readiness depends on other nodes. A restart would not help a node that waits for them.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 120
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 20
            timeoutSeconds: 15
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/cutcheck}
            - {name: credentials, mountPath: /etc/cutcheck/credentials, readOnly: true}
      volumes:
        - name: credentials
          secret:
            secretName: {{ required "set credentialsSecret to the Secret with the files of `cutcheck cluster credentials`" .Values.credentialsSecret | quote }}
            defaultMode: 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClassName }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage | quote }}}
