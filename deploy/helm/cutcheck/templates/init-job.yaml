{{- /* No hook: with --wait, Helm would run it only once the pods are ready, which they never are without it. */}}
{{- if and .Release.IsInstall .Values.init (gt (int .Values.replicas) 0) }}
# Founds the cluster. Only the first install has it, since blank volumes at any later time are lost ones.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "cutcheck.selector" . | nindent 4 }}
spec:
  backoffLimit: 10
  # A node has another cluster's data.
  podFailurePolicy:
    rules:
      - action: FailJob
        onExitCodes: {operator: In, values: [2]}
  template:
    metadata:
      # Not the nodes' labels, by which the Services choose.
      labels:
        app.kubernetes.io/name: cutcheck-init
        app.kubernetes.io/instance: {{ .Release.Name | quote }}
    spec:
      restartPolicy: Never
      enableServiceLinks: false
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          args:
            - cluster
            - init
            - --server=https://{{ .Release.Name }}-0.{{ include "cutcheck.domain" . }}:7700
            - --cacert=/etc/cutcheck/credentials/ca.pem
            - --token-file=/etc/cutcheck/credentials/admin.token
          env:
            # The pod's name may not resolve at first.
            - name: JAVA_OPTS
              value: -Dsun.net.inetaddr.ttl=2 -Dsun.net.inetaddr.negative.ttl=1
          resources:
            requests: {cpu: 100m, memory: 512Mi}
            limits: {memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/cutcheck/credentials, readOnly: true}
      volumes:
        - name: credentials
          secret:
            secretName: {{ .Values.credentialsSecret | quote }}
            defaultMode: 0440
            items:
              - {key: ca.pem, path: ca.pem}
              - {key: admin.token, path: admin.token}
{{- end }}
