# One server's disks. Never fill them from a snapshot or a copy.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: data-SERVER_NUMBER, namespace: tollgate}
spec:
  # Name a class of SSDs whose fsync is honest, and which binds with WaitForFirstConsumer. docs/cluster.md has the size.
  storageClassName: ssd
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 250Gi}
---
# The server's second copy of the layout, which keeps an old data folder from undoing a move.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: learnt-SERVER_NUMBER, namespace: tollgate}
spec:
  storageClassName: ssd
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Gi}
