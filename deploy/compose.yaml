# Three nodes on one Docker host, to try a deployment. Needs Docker Engine 26 and Compose 2.30, or later.
# Each node mounts only its own directory of the volume. Only `cli` sees the CA key and the operator's token.
#
#   docker compose -f deploy/compose.yaml run --rm cli cluster init --hosts node1,node2,node3 --output-dir .
#   docker compose -f deploy/compose.yaml up --detach
#   docker compose -f deploy/compose.yaml run --rm cli cluster status
#
# Print a file that a command wrote, such as a member's credentials:
#
#   docker compose -f deploy/compose.yaml run --rm -T --entrypoint cat cli members/north.toml
#
# Members' files name https://node1:8440 and so on, so a member's /etc/hosts must map these names to the
# published addresses. For members on other machines, set NODE1_ADDRESS and the others to addresses of this host.
name: fedmerge

x-container: &container
  image: fedmerge
  build:
    context: ..
    dockerfile: deploy/Dockerfile

x-node: &node
  <<: *container
  init: true
  restart: on-failure
  stop_grace_period: 30s

x-bundle: &bundle
  type: volume
  source: cluster
  target: /var/lib/fedmerge

services:
  node1:
    <<: *node
    ports: ["${NODE1_ADDRESS:-127.0.0.11}:8440:8440"]
    volumes:
      - <<: *bundle
        volume: {subpath: node1}
  node2:
    <<: *node
    ports: ["${NODE2_ADDRESS:-127.0.0.12}:8440:8440"]
    volumes:
      - <<: *bundle
        volume: {subpath: node2}
  node3:
    <<: *node
    ports: ["${NODE3_ADDRESS:-127.0.0.13}:8440:8440"]
    volumes:
      - <<: *bundle
        volume: {subpath: node3}
  cli:
    <<: *container
    profiles: [cli]
    environment:
      FEDMERGE_CONFIG: operator.toml
    volumes: [*bundle]

volumes:
  cluster:
