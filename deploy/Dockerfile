# An image with the pailfs binary. Not tested with a container engine. From the repository root:
#   docker build --file deploy/Dockerfile --tag pailfs .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
# Cargo reads the manifest of every workspace member.
COPY benchmarks benchmarks
COPY extension extension
COPY tools tools
RUN cargo install --locked --path crates/pailfs-cli --root /output

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates fuse3 \
    && rm -rf /var/lib/apt/lists/*
COPY --from=build /output/bin/pailfs /usr/local/bin/pailfs
ENTRYPOINT ["pailfs"]
