"""Three differently shaped dashboard workloads during ingest, and the harness that they share."""
