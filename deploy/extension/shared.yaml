apiVersion: v1
kind: Namespace
metadata:
  name: shipments
  labels:
    pod-security.kubernetes.io/enforce: restricted
    pod-security.kubernetes.io/warn: restricted
---
# Bind each account to an IAM role with its policy of docs/stores.md.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: writer
automountServiceAccountToken: false
---
# With peers, a reader also needs PutObject and DeleteObject on the volume's peers/.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: reader
automountServiceAccountToken: false
---
apiVersion: v1
kind: Service
metadata:
  name: reader
spec:
  selector: { role: reader }
  trafficDistribution: PreferClose
  ports:
    - { name: http, port: 80, targetPort: http }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: reader
spec:
  podSelector:
    matchLabels: { role: reader }
  ingress:
    - ports: [{ port: http }, { port: metrics }]
    - ports: [{ port: peer }]
      from:
        - podSelector:
            matchLabels: { role: reader }
---
# A drain evicts the writer and its standby one at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: writer
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { role: writer }
