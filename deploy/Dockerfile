# From the repository's folder:
#   docker build -f deploy/Dockerfile --build-arg TOLLGATE_COMMIT=$(git rev-parse --short=8 HEAD) -t tollgate:1.0.0 .
ARG BUILDER=docker.io/library/rust:1.95.0-bookworm
ARG BASE=docker.io/library/debian:bookworm-slim

FROM $BUILDER AS build
WORKDIR /source
COPY . .
ARG TOLLGATE_COMMIT=unknown
# The profile-guided build runs a benchmark, which needs about eight cores. With TUNED=no it is left out.
ARG TUNED=yes
RUN if [ "$TUNED" = no ]; then \
        cargo build --locked --profile dist --package tollgate && cp target/dist/tollgate /tollgate; \
    else \
        rustup component add llvm-tools && scripts/build-tuned && cp target/*/dist/tollgate /tollgate; \
    fi

FROM $BASE
# S3 needs the public authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /tollgate /usr/local/bin/
# A data directory is bound to the machine's ID, or else to the host name. An ID in the image would change with each build.
RUN rm -f /etc/machine-id && install -d -o 740 -g 740 -m 700 /var/lib/tollgate
USER 740:740
WORKDIR /var/lib/tollgate
EXPOSE 7400 8400
ENTRYPOINT ["tollgate"]
# Mount the folder of a node or witness at /etc/tollgate, read-only, and a volume at /var/lib/tollgate.
CMD ["node", "--config", "/etc/tollgate/node.toml", "--data-dir", "/var/lib/tollgate/data", "--set", "first_data=data"]
