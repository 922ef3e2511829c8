# A member's gateway, as two replicas. It needs the secrets gateway-keys, gateway-tls and gateway-tokens.
apiVersion: v1
kind: ConfigMap
metadata: {name: gateway}
data:
  gateway.toml: |
    listen = "0.0.0.0:7400"
    # Add every other name by which it is called.
    names = "gateway"
    tls_certificate = "tls.crt"
    tls_key = "tls.key"
    data = "/var/lib/granary"
    tokens = "/etc/granary-tokens"
---
apiVersion: v1
kind: Service
metadata: {name: gateway}
spec:
  selector: {app: gateway}
  ports:
    - {name: https, port: 443, targetPort: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: gateway}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: gateway}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: gateway}
spec:
  replicas: 2
  podManagementPolicy: Parallel
  serviceName: gateway
  selector:
    matchLabels: {app: gateway}
  template:
    metadata:
      labels: {app: gateway}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: gateway}
      containers:
        - name: gateway
          image: granary:local
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          args: [gateway, run, --dir, /etc/granary]
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          ports:
            - {name: https, containerPort: 7400}
          startupProbe:
            tcpSocket: {port: https}
            periodSeconds: 2
            failureThreshold: 150
          # /ready and /health fail when the ledger halts, which no restart cures.
          livenessProbe:
            tcpSocket: {port: https}
            timeoutSeconds: 10
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 6
          volumeMounts:
            - {name: settings, mountPath: /etc/granary, readOnly: true}
            - {name: tokens, mountPath: /etc/granary-tokens, readOnly: true}
            - {name: data, mountPath: /var/lib/granary}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: settings
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: gateway}
              - secret: {name: gateway-keys}
              - secret: {name: gateway-tls}
        - name: tokens
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: gateway-tokens}
        - {name: tmp, emptyDir: {}}
  # The log of signatures must outlast the pod. All else here is a cache.
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 50Gi}
