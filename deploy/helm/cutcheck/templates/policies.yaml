# An upload survives the loss of any one node, and not of any two.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "cutcheck.selector" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "cutcheck.selector" . | nindent 6 }}
---
# Only nodes may reach ZooKeeper's ports.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "cutcheck.selector" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "cutcheck.selector" . | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports:
        - {port: 7700}
    - ports:
        - {port: 7181, endPort: 7184}
      from:
        - podSelector:
            matchLabels: {{- include "cutcheck.selector" . | nindent 14 }}
