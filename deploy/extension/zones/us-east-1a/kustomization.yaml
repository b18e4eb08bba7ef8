apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - ../../reader
nameSuffix: -us-east-1a
labels:
  - pairs: { zone: us-east-1a }
    includeSelectors: true
patches:
  - target: { kind: Deployment }
    patch: |
      - op: add
        path: /spec/template/spec/nodeSelector
        value: { topology.kubernetes.io/zone: us-east-1a }
