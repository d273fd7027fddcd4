# Run this once for each server of a NEW cluster, and delete it. Keep it out of anything that applies files again:
# a server whose disk has been replaced must start empty, and copy from the others.
apiVersion: batch/v1
kind: Job
metadata: {name: format-SERVER_NUMBER, namespace: tollgate}
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      nodeSelector: {tollgate-server: "SERVER_NUMBER"}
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
        - name: format
          image: IMAGE_NAME
          args: [format, --bundle, /bundle]
          envFrom:
            - secretRef: {name: buckets, optional: true}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: bundle, mountPath: /bundle, readOnly: true}
            - {name: learnt, mountPath: /bundle/learnt}
            - {name: data, mountPath: /var/lib/tollgate}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: bundle, secret: {secretName: bundle-SERVER_NUMBER, defaultMode: 0440}}
        - {name: learnt, persistentVolumeClaim: {claimName: learnt-SERVER_NUMBER}}
        - {name: data, persistentVolumeClaim: {claimName: data-SERVER_NUMBER}}
        - {name: tmp, emptyDir: {}}
