# Build from the repository root: docker build -f deploy/Dockerfile -t fedmerge .
# Trixie has etcd 3.5.16, a version that the tests run against.
FROM python:3.11-slim-trixie

RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/*

COPY pyproject.toml requirements.lock README.md LICENSE /usr/src/fedmerge/
COPY src /usr/src/fedmerge/src
RUN pip install --no-cache-dir --constraint /usr/src/fedmerge/requirements.lock /usr/src/fedmerge \
    && useradd --system --uid 10001 fedmerge \
    && install --directory --owner fedmerge --mode 0700 /var/lib/fedmerge

USER fedmerge
WORKDIR /var/lib/fedmerge
ENV NUMBA_CACHE_DIR=/var/lib/fedmerge/kernel-cache
VOLUME /var/lib/fedmerge
EXPOSE 8440-8444
ENTRYPOINT ["fedmerge"]
CMD ["node", "--config", "/var/lib/fedmerge/node.toml"]
