# One operator's party. docs/operate/install.md#containers-and-kubernetes says how to make the ConfigMap and the Secret.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: oncesig-party
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 200Gi}
---
# Give this one a storage class that does not fail with the first, or copy its files elsewhere.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: oncesig-exports
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 50Gi}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: oncesig-party
spec:
  # A second replica would be a fork. Add a cell instead.
  replicas: 1
  serviceName: oncesig-party
  # Restarts are agreed with the other operators.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: oncesig-party}
  template:
    metadata:
      labels: {app: oncesig-party}
      annotations: {kubectl.kubernetes.io/default-container: party}
    spec:
      automountServiceAccountToken: false
      # Their names would begin with ONCESIG_.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: party
          image: oncesig
          args: [party, --config, /etc/oncesig/party.toml]
          env:
            # No pod starts without its volumes.
            - {name: ONCESIG_MOUNTS_AWAITED, value: "1"}
          ports:
            - {name: peers-tcp, containerPort: 7400, protocol: TCP}
            - {name: peers-udp, containerPort: 7400, protocol: UDP}
            - {name: monitor, containerPort: 7402}
          resources:
            requests: {cpu: "4", memory: 2Gi}
            # No limit on CPU, since throttling makes calls late.
            limits: {memory: 2Gi}
          startupProbe:
            httpGet: {path: /livez, port: monitor}
            periodSeconds: 1
            failureThreshold: 1800
          livenessProbe:
            httpGet: {path: /livez, port: monitor}
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: monitor}
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/oncesig, readOnly: true}
            - {name: data, mountPath: /var/lib/oncesig}
            - {name: tmp, mountPath: /tmp}
        # These are no CronJobs, since they need the party's volume and its loopback listener.
        - name: audit-export
          image: oncesig
          command:
            - sh
            - -c
            - |
              trap exit TERM
              pause=60
              while sleep $pause & wait $!; do
                oncesig audit export --config /etc/oncesig/party.toml --dir /exports/audit --compress --regular
                pause=300
              done
          env:
            - {name: ONCESIG_MOUNTS_AWAITED, value: "1"}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/oncesig, readOnly: true}
            - {name: data, mountPath: /var/lib/oncesig}
            - {name: exports, mountPath: /exports}
            - {name: tmp, mountPath: /tmp}
        - name: backup
          image: oncesig
          command:
            - sh
            - -c
            - |
              trap exit TERM
              pause=300
              while sleep $pause & wait $!; do
                oncesig backup export --config /etc/oncesig/party.toml /exports/backup
                pause=3600
              done
          env:
            - {name: ONCESIG_MOUNTS_AWAITED, value: "1"}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/oncesig, readOnly: true}
            - {name: data, mountPath: /var/lib/oncesig}
            - {name: exports, mountPath: /exports}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: exports
          persistentVolumeClaim: {claimName: oncesig-exports}
        # Backups and audits sort here.
        - name: tmp
          emptyDir: {}
        - name: data
          persistentVolumeClaim: {claimName: oncesig-party}
        - name: files
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: oncesig-party}
              - secret: {name: oncesig-party}
---
apiVersion: v1
kind: Service
metadata:
  name: oncesig-party
spec:
  type: LoadBalancer
  # A party is ready only once its peers have reached it.
  publishNotReadyAddresses: true
  selector: {app: oncesig-party}
  ports:
    - {name: peers-tcp, port: 7400, protocol: TCP}
    - {name: peers-udp, port: 7400, protocol: UDP}
