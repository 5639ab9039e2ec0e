{{- $workers := .Values.workers }}
{{- if or $workers.replicas $workers.maxReplicas }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-workers
  labels: {{- include "cutcheck.workerSelector" . | nindent 4 }}
spec:
  {{- if not $workers.maxReplicas }}
  replicas: {{ $workers.replicas }}
  {{- end }}
  selector:
    matchLabels: {{- include "cutcheck.workerSelector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "cutcheck.workerSelector" . | nindent 8 }}
    spec:
      # A worker that stops finishes the checks that it has begun. Killing it loses only time.
      terminationGracePeriodSeconds: 30
      enableServiceLinks: false
      automountServiceAccountToken: false
      {{- with $workers.serviceAccountName }}
      serviceAccountName: {{ . | quote }}
      {{- end }}
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson $workers.nodeSelector }}
      tolerations: {{ toJson $workers.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          args:
            - worker
            - --server=https://{{ .Release.Name }}.{{ .Release.Namespace }}.svc:7700
            - --cacert=/etc/cutcheck/credentials/ca.pem
            - --token-file=/etc/cutcheck/credentials/worker.token
            - --scratch=/var/lib/cutcheck
            - --name=$(POD_NAME)
            - --cores={{ $workers.cores }}
            {{- if and .Values.bucket.store (or $workers.bucketSecret $workers.serviceAccountName) }}
            - {{ print "--store=" .Values.bucket.store | quote }}
            {{- with .Values.bucket.endpoint }}
            - {{ print "--store-endpoint=" . | quote }}
            {{- end }}
            {{- end }}
            {{- range $workers.extraArgs }}
            - {{ . | quote }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # A node's new pod has a new address, and Java would remember the old one for 30 s.
            - name: JAVA_OPTS
              value: -Dsun.net.inetaddr.ttl=2 -Dsun.net.inetaddr.negative.ttl=1
            {{- range $workers.extraEnv }}
            - {{ toJson . }}
            {{- end }}
          {{- with $workers.bucketSecret }}
          envFrom:
            - secretRef: {name: {{ . | quote }}}
          {{- end }}
          resources:
            requests: {cpu: {{ $workers.cores | quote }}, memory: {{ $workers.memory | quote }}}
            limits: {memory: {{ $workers.memory | quote }}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/cutcheck}
            - {name: credentials, mountPath: /etc/cutcheck/credentials, readOnly: true}
      volumes:
        # It gets neither the nodes' key nor any other token.
        - name: credentials
          secret:
            secretName: {{ .Values.credentialsSecret | quote }}
            defaultMode: 0440
            items:
              - {key: ca.pem, path: ca.pem}
              - {key: worker.token, path: worker.token}
        - name: data
          emptyDir: {}
{{- end }}
{{- if $workers.maxReplicas }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ .Release.Name }}-workers
  labels: {{- include "cutcheck.workerSelector" . | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ .Release.Name }}-workers}
  minReplicas: {{ max 1 $workers.replicas }}
  maxReplicas: {{ $workers.maxReplicas }}
  metrics:
    - type: External
      external:
        metric: {name: {{ $workers.metric | quote }}}
        target: {type: AverageValue, averageValue: {{ mul $workers.jobsACore $workers.cores | quote }}}
{{- end }}
