# One node. For another, replace ordering-0 throughout. It needs node-volumes.yaml, and the secret ordering-0 with its node.key.
apiVersion: v1
kind: ConfigMap
metadata: {name: ordering-0}
data:
  node.toml: |
    genesis = "/opt/network/genesis.json"
    key = "node.key"
    data = "/var/lib/granary/data"
    mark = "/var/lib/granary/mark"
    listen = "0.0.0.0:7100"
    metrics = "0.0.0.0:13100"
    # Only an executor heeds this. Write "off" if its own folder's node.toml did.
    index = "keep"
---
# The node's name and port in genesis must lead here.
apiVersion: v1
kind: Service
metadata: {name: ordering-0}
spec:
  type: LoadBalancer
  # Keeps the callers' own addresses.
  externalTrafficPolicy: Local
  # A node becomes ready only by hearing from its peers.
  publishNotReadyAddresses: true
  selector: {app: ordering-0}
  ports:
    - {name: peers, port: 7100, targetPort: peers}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: ordering-0}
spec:
  # One key runs in one place. Never raise this, and never force the deletion of a pod whose machine may still run.
  replicas: 1
  # Otherwise a new image or more memory never reaches a pod that is not ready.
  podManagementPolicy: Parallel
  serviceName: ordering-0
  selector:
    matchLabels: {app: ordering-0}
  template:
    metadata:
      labels: {app: ordering-0}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: granary:local
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          args: [node, run, --config, /etc/granary/node.toml]
          # An executor needs more, and so does any node above the standard capacity. See "Sizing" in docs/operations.md.
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          ports:
            - {name: peers, containerPort: 7100}
            - {name: metrics, containerPort: 13100}
          # Opening a large database may take minutes.
          startupProbe:
            tcpSocket: {port: metrics}
            periodSeconds: 5
            failureThreshold: 360
          # Not /health: a node that has halted waits for its disk or its operator, and must not be restarted blindly.
          livenessProbe:
            tcpSocket: {port: metrics}
            timeoutSeconds: 5
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
            timeoutSeconds: 5
          volumeMounts:
            - {name: settings, mountPath: /etc/granary, readOnly: true}
            - {name: data, mountPath: /var/lib/granary/data}
            - {name: mark, mountPath: /var/lib/granary/mark}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: settings
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: ordering-0}
              - secret: {name: ordering-0}
        - name: data
          persistentVolumeClaim: {claimName: ordering-0-data}
        - name: mark
          persistentVolumeClaim: {claimName: ordering-0-mark}
        - {name: tmp, emptyDir: {}}
