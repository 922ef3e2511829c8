# One node's volumes, and a pod through which its folder is moved into them. Delete that pod before you apply node.yaml.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: ordering-0-data}
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests: {storage: 200Gi}
---
# Leave this one out of every backup and snapshot: by it the node notices that its data was restored.
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: ordering-0-mark}
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests: {storage: 1Gi}
---
apiVersion: v1
kind: Pod
metadata: {name: ordering-0-import}
spec:
  terminationGracePeriodSeconds: 1
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext:
    runAsNonRoot: true
    fsGroup: 10001
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: import
      image: granary:local
      securityContext:
        readOnlyRootFilesystem: true
        allowPrivilegeEscalation: false
        capabilities: {drop: [ALL]}
      command: [sleep, infinity]
      volumeMounts:
        - {name: data, mountPath: /var/lib/granary/data}
        - {name: mark, mountPath: /var/lib/granary/mark}
  volumes:
    - name: data
      persistentVolumeClaim: {claimName: ordering-0-data}
    - name: mark
      persistentVolumeClaim: {claimName: ordering-0-mark}
