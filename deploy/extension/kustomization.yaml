# A writer with a standby, and a group of readers in each zone. See deploy/README.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: shipments
resources:
  - shared.yaml
  - writer.yaml
  - zones/us-east-1a
  - zones/us-east-1b
images:
  - { name: pailfs-application, newName: registry.example.com/pailfs-application, newTag: "1" }
configMapGenerator:
  - name: volume
    literals:
      - PAILFS_URL=s3://bucket/shipments
      - AWS_REGION=us-east-1
