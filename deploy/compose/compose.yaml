# A network for development: two ledgers with their archives, four validators and a gateway. All of its keys are in one volume.
name: chimera

x-process: &process
  image: chimera
  pull_policy: never
  read_only: true
  cap_drop: [ALL]
  restart: unless-stopped
  volumes: [network:/var/lib/chimera]
  depends_on:
    setup: { condition: service_completed_successfully }

services:
  setup:
    image: chimera
    build: { context: ../.., dockerfile: deploy/Containerfile }
    entrypoint: [/usr/local/share/chimera/setup.sh, /var/lib/chimera/network, gateway]
    volumes: [network:/var/lib/chimera]
  a:
    <<: *process
    command: [validator, --config, /var/lib/chimera/network/a/a.validator.toml]
  b:
    <<: *process
    command: [validator, --config, /var/lib/chimera/network/b/b.validator.toml]
  c:
    <<: *process
    command: [validator, --config, /var/lib/chimera/network/c/c.validator.toml]
  d:
    <<: *process
    command: [validator, --config, /var/lib/chimera/network/d/d.validator.toml]
  archive-hotel:
    <<: *process
    command: [archive, --config, /var/lib/chimera/network/archives/archive-hotel.archive.toml]
  archive-rail:
    <<: *process
    command: [archive, --config, /var/lib/chimera/network/archives/archive-rail.archive.toml]
  gateway:
    <<: *process
    command: [gateway, --config, /var/lib/chimera/network/gateway/gateway-local-8080.gateway.toml]
    ports: ["127.0.0.1:8080:8080"]
    # For commands that are run in this container.
    working_dir: /var/lib/chimera
    environment:
      CHIMERA_URL: http://127.0.0.1:8080
      CHIMERA_GENESIS: /var/lib/chimera/network/genesis.json

volumes:
  network:
