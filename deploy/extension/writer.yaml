# One pod writes, and the other waits in open_writer. The bucket decides which, so the pods need no
# leader election and no persistent volume.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: writer
spec:
  replicas: 2
  # A new pod is a standby before an old one stops.
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: { role: writer }
  template:
    metadata:
      labels: { role: writer }
    spec:
      serviceAccountName: writer
      # The close includes a checkpoint. A SIGKILL loses no commit, but delays the takeover.
      terminationGracePeriodSeconds: 120
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { role: writer }
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: writer
          image: pailfs-application
          command:
            - python
            - writer.py
            - --cache-size=20GiB
            - --metrics-address=$(POD_IP):9464
            # Several times the longest interval between two commits.
            - --max-commit-age=5m
          envFrom:
            - configMapRef: { name: volume }
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: { fieldPath: status.podIP }
          ports:
            - { name: metrics, containerPort: 9464 }
          # A standby is ready too. Otherwise a rolling update would never finish.
          startupProbe:
            httpGet: { port: metrics, path: /health }
            periodSeconds: 2
            failureThreshold: 150
          # Restarts a writer whose program hangs, so that the standby takes over.
          livenessProbe:
            httpGet: { port: metrics, path: /health }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          resources:
            requests: { cpu: "2", memory: 8Gi, ephemeral-storage: 40Gi }
            # The defaults of DuckDB and the daemon fit into this limit.
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: cache, mountPath: /var/cache/application }
            - { name: temporary, mountPath: /tmp }
      volumes:
        - { name: cache, emptyDir: {} }
        - { name: temporary, emptyDir: {} }
