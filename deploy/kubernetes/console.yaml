# A place for an operator's commands, which must reach every server by its name. Whoever may exec here has that operator's powers.
apiVersion: apps/v1
kind: Deployment
metadata: {name: console, namespace: tollgate}
spec:
  selector:
    matchLabels: {app: tollgate-console}
  template:
    metadata:
      labels: {app: tollgate-console}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: console
          image: IMAGE_NAME
          args: [console, --port, "8080"]
          env:
            - {name: TOLLGATE_CREDENTIALS, value: /operator}
            - name: TOLLGATE_SERVERS
              value: tollgate-1-0.servers.tollgate.svc:7100,tollgate-2-0.servers.tollgate.svc:7100,tollgate-3-0.servers.tollgate.svc:7100
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: operator, mountPath: /operator, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: operator, secret: {secretName: operator, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
