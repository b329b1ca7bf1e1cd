# Replace the targets with your gateways, and copy the cluster's ca.pem and an admin token next to this file.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [prometheus-alerts.yml]
scrape_configs:
  - job_name: folkring-gateways
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: admin.token }
    static_configs:
      - targets: ["gateway-1.example:7400", "gateway-2.example:7400", "gateway-3.example:7400"]
  # Each of these targets describes the whole cluster.
  - job_name: folkring-cluster
    metrics_path: /metrics/cluster
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: admin.token }
    static_configs:
      - targets: ["gateway-1.example:7400", "gateway-2.example:7400"]
