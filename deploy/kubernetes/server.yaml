# One server. Each has a StatefulSet of its own, so that its pod has no other server's key, and stays in its site.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tollgate-SERVER_NUMBER, namespace: tollgate}
spec:
  # Never more: two pods would be two servers from one bundle.
  replicas: 1
  serviceName: servers
  # A change takes effect when you delete the pod, so applying this to every server does not stop them all at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tollgate-server, server: "SERVER_NUMBER"}
  template:
    metadata:
      labels: {app: tollgate-server, server: "SERVER_NUMBER"}
    spec:
      nodeSelector: {tollgate-server: "SERVER_NUMBER"}
      # SIGTERM hands leadership over, and answers what the door has taken.
      terminationGracePeriodSeconds: 20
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
        - name: server
          image: IMAGE_NAME
          args: [server, --bundle, /bundle, --log-json]
          # AWS_ACCESS_KEY_ID and the like, for the backups and the archive.
          envFrom:
            - secretRef: {name: buckets, optional: true}
          ports:
            - {name: door, containerPort: 7100}
            - {name: peer, containerPort: 7101}
            - {name: monitor, containerPort: 7102}
          # There is no liveness probe: a server that waits for the others gains nothing by being killed.
          readinessProbe:
            httpGet: {path: /readyz, port: monitor}
            periodSeconds: 2
            timeoutSeconds: 2
          # Set no limit on processors, since a throttled leader holds up its shard.
          resources:
            requests: {cpu: "3", memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            # With no subPath, so that a changed Secret reaches the running server.
            - {name: bundle, mountPath: /bundle, readOnly: true}
            - {name: learnt, mountPath: /bundle/learnt}
            - {name: data, mountPath: /var/lib/tollgate}
            # The sync marker lasts as long as the pod, so a new pod counts as a reboot.
            - {name: marker, mountPath: /dev/shm}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: bundle, secret: {secretName: bundle-SERVER_NUMBER, defaultMode: 0440}}
        - {name: learnt, persistentVolumeClaim: {claimName: learnt-SERVER_NUMBER}}
        - {name: data, persistentVolumeClaim: {claimName: data-SERVER_NUMBER}}
        - {name: marker, emptyDir: {medium: Memory}}
        - {name: tmp, emptyDir: {}}
