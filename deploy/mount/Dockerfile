# An image with pailfs. Not tested with a container engine. From the repository root:
#   docker build --file deploy/mount/Dockerfile --tag pailfs .

FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install --yes --no-install-recommends python3-venv
WORKDIR /source
COPY Cargo.toml Cargo.lock LICENSE README.md pyproject.toml ./
COPY crates crates
COPY extension extension
COPY python python
# Cargo reads the manifest of every workspace member.
COPY benchmarks benchmarks
COPY tools tools
# A writer mount recovers a WAL with this environment's DuckDB.
RUN python3 -m venv /opt/pailfs && /opt/pailfs/bin/pip install .

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates fuse3 python3 \
    && rm -rf /var/lib/apt/lists/*
COPY --from=build /opt/pailfs /opt/pailfs
RUN ln -s /opt/pailfs/bin/pailfs /usr/local/bin/pailfs
ENTRYPOINT ["pailfs"]
