# One image for a network's nodes and gateways. It holds no secret. docs/containers.md says more.
# Build it from an unpacked release, and the ceremony's public files:
#   docker build --tag granary:local --file /opt/granary/deploy/Dockerfile --build-context network=public /opt/granary/
FROM debian:12-slim
COPY . /opt/granary/
# The opening accounts can be larger than a Kubernetes secret may be.
COPY --from=network genesis.json accounts.bin /opt/network/
ENV PATH=/opt/granary/bin:/usr/bin:/bin
USER 10001:10001
ENTRYPOINT ["granary"]
