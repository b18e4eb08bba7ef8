# Checkpoints in one version, and in the background
