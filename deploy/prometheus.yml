# Prometheus for a member's own nodes, or for a whole local network. See "Watch your nodes" in docs/operations.md.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # One job for each network, with a name that begins with "granary".
  - job_name: granary
    file_sd_configs:
      # Made by: granary status --targets >targets.json
      - files: [targets.json]

  # Your gateways, if you run any. See "Watching it" in docs/gateway.md.
  - job_name: gateway
    # scheme: https
    # authorization: {credentials_file: gateway.token}
    file_sd_configs:
      # Such as: [{"targets": ["ledger.example.org:7400"]}]
      - files: [gateways.json]
