# The readers of one zone, which share their caches. Each directory in ../zones names a zone.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: reader
spec:
  # Each of N readers needs a cache of 4/N of the database.
  replicas: 4
  # The others serve the share of the one reader that is being replaced.
  strategy:
    rollingUpdate: { maxSurge: 1, maxUnavailable: 0 }
  selector:
    matchLabels: { role: reader }
  template:
    metadata:
      labels: { role: reader }
    spec:
      serviceAccountName: reader
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: reader
          image: pailfs-application
          # One worker, because each would take the default share of the memory limit.
          command: [gunicorn, "--bind=$(POD_IP):8000", --threads=8, --no-control-socket, "reader:app"]
          envFrom:
            - configMapRef: { name: volume }
          env:
            - name: POD_IP
              valueFrom:
                fieldRef: { fieldPath: status.podIP }
            - name: ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['zone']" }
            - name: DAEMON_OPTIONS
              value: >-
                --cache-size=20GiB --metrics-address=$(POD_IP):9464
                --peer-address=$(POD_IP):7464 --peer-group=$(ZONE)
          ports:
            - { name: http, containerPort: 8000 }
            - { name: peer, containerPort: 7464 }
            - { name: metrics, containerPort: 9464 }
          # No probe uses the daemon's /health. An outage would remove or restart every reader at
          # once, although each can still serve its snapshot.
          readinessProbe:
            httpGet: { port: http, path: /ready }
            periodSeconds: 5
            timeoutSeconds: 5
          lifecycle:
            # Serves requests until the Service has removed this pod.
            preStop:
              sleep: { seconds: 5 }
          resources:
            requests: { cpu: "2", memory: 8Gi, ephemeral-storage: 40Gi }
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
