# One coordinator or gateway. docs/operate/install.md#containers-and-kubernetes says how to make the ConfigMap and the Secret.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: oncesig-coordinator-1
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Gi}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: oncesig-coordinator-1
spec:
  # Each coordinator has a number and a secret of its own, so copy this for the next.
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {app: oncesig-coordinator-1}
  template:
    metadata:
      labels: {app: oncesig-coordinator-1}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: coordinator
          image: oncesig
          args: [coordinator, --config, /etc/oncesig/coordinator.toml]
          env:
            # For its note of how many keys the parties have had.
            - {name: STATE_DIRECTORY, value: /var/lib/oncesig-coordinator}
          ports:
            - {name: api, containerPort: 8443}
            - {name: monitor, containerPort: 7402}
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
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
            - {name: state, mountPath: /var/lib/oncesig-coordinator}
      volumes:
        - name: state
          persistentVolumeClaim: {claimName: oncesig-coordinator-1}
        - name: files
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap: {name: oncesig-coordinator-1}
              - secret: {name: oncesig-coordinator-1}
---
apiVersion: v1
kind: Service
metadata:
  name: oncesig-coordinator-1
spec:
  # One that cannot sign still answers lookups, and `status` says why.
  publishNotReadyAddresses: true
  selector: {app: oncesig-coordinator-1}
  ports:
    - {name: api, port: 8443}
