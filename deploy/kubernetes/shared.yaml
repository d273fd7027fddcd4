# What all the servers share. docs/kubernetes.md has the steps, and says what has not been tried.
apiVersion: v1
kind: Namespace
metadata:
  name: tollgate
  labels: {pod-security.kubernetes.io/enforce: restricted}
---
# This names server N tollgate-N-0.servers.tollgate.svc.
apiVersion: v1
kind: Service
metadata: {name: servers, namespace: tollgate}
spec:
  clusterIP: None
  # A server becomes ready only once the others can reach it.
  publishNotReadyAddresses: true
  selector: {app: tollgate-server}
  ports:
    - {name: door, port: 7100}
    - {name: peer, port: 7101}
    - {name: monitor, port: 7102}
---
# Draining nodes takes one server at a time, each when the last is ready again.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: servers, namespace: tollgate}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tollgate-server}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: servers, namespace: tollgate}
spec:
  podSelector:
    matchLabels: {app: tollgate-server}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7100}]
    - ports: [{port: 7101}]
      from:
        - podSelector:
            matchLabels: {app: tollgate-server}
    # The monitor port is for Prometheus and a load balancer, here or in a namespace that has this label.
    - ports: [{port: 7102}]
      from:
        - podSelector: {}
        - namespaceSelector:
            matchLabels: {tollgate-monitor: "true"}
