# Gives each pod its name before it is ready, since none gets ready without the others.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "cutcheck.selector" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "cutcheck.selector" . | nindent 4 }}
  ports:
    - {name: https, port: 7700}
---
# For clients. Any ready node answers any call.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "cutcheck.selector" . | nindent 4 }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "cutcheck.selector" . | nindent 4 }}
  ports:
    - {name: https, port: 7700}
