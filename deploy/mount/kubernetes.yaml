# A reader mount as a sidecar. Needs Kubernetes 1.29 or later. Not tested on a cluster.
# Replace the two images, the URL and the region. See deploy/README.md.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: dashboard
spec:
  replicas: 2
  selector:
    matchLabels: { app: dashboard }
  template:
    metadata:
      labels: { app: dashboard }
    spec:
      # Create this account, and bind it to an IAM role with the reader policy of docs/stores.md.
      serviceAccountName: pailfs-reader
      # A writer mount admits only a client that it can kill after a failed sync.
      shareProcessNamespace: true
      initContainers:
        - name: pailfs
          image: pailfs
          # Makes it a sidecar, which starts before the application and stops after it.
          restartPolicy: Always
          args:
            - mount
            - s3://bucket/shipments
            - /mnt/pailfs/shipments
            - --foreground
            - --allow-other
            - --cache-dir=/var/cache/pailfs
            # With --writer, a restart of this container does not fence a newer writer.
            - --writer-id-file=/var/lib/pailfs/writer-id
            - --cache-size=20GiB
            - --memory-limit=1GiB
            - --log-format=json
          env:
            - { name: AWS_REGION, value: us-east-1 }
          # Bidirectional mount propagation requires a privileged container.
          securityContext: { privileged: true }
          # There is no liveness probe: a restart during an outage would discard a usable snapshot.
          startupProbe:
            exec:
              command: [pailfs, status, /mnt/pailfs/shipments]
            periodSeconds: 1
            timeoutSeconds: 10
            failureThreshold: 60
          resources:
            requests: { memory: 2Gi }
          volumeMounts:
            - { name: mounts, mountPath: /mnt/pailfs, mountPropagation: Bidirectional }
            - { name: cache, mountPath: /var/cache/pailfs }
            - { name: state, mountPath: /var/lib/pailfs }
      containers:
        - name: application
          image: application
          env:
            - { name: DATABASE_PATH, value: /mnt/pailfs/shipments/latest/shipments.duckdb }
          volumeMounts:
            # The parent of the mountpoint, so that the mount of a restarted sidecar appears here.
            - { name: mounts, mountPath: /mnt/pailfs, mountPropagation: HostToContainer }
      volumes:
        - { name: mounts, emptyDir: {} }
        - { name: cache, emptyDir: {} }
        # For a writer, use a persistentVolumeClaim, so that a replacement pod has the writer id too.
        - { name: state, emptyDir: {} }
