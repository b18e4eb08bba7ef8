# An unprivileged image with the released wheel and two example programs.
# From the repository root, after scripts/release:
#   docker build --file deploy/extension/Dockerfile --tag pailfs-application .

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates python3-venv \
    && rm -rf /var/lib/apt/lists/*
RUN --mount=type=bind,source=dist,target=/mnt/dist \
    python3 -m venv /opt/pailfs \
    && /opt/pailfs/bin/pip install --no-cache-dir /mnt/dist/pailfs-*_"$(uname -m)".whl flask gunicorn

# Replace these programs with your own.
COPY deploy/extension/writer.py deploy/extension/reader.py /application/
WORKDIR /application

# The cache, the daemon's logs and the spill files are the only files that pailfs writes.
RUN install --directory --owner=65532 --group=65532 /var/cache/application
ENV PATH=/opt/pailfs/bin:$PATH XDG_CACHE_HOME=/var/cache/application PYTHONUNBUFFERED=1
USER 65532:65532
CMD ["gunicorn", "--bind=0.0.0.0:8000", "--threads=8", "--no-control-socket", "reader:app"]
