# Replace the hosts with two of your gateways, which list all others. Put the cluster's ca.pem next to this file, and
# run `folkring token create --role monitor --subject prometheus > monitor.token`.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [prometheus-alerts.yml]
scrape_configs:
  - job_name: folkring-gateways
    tls_config: &tls { ca_file: ca.pem }
    authorization: &token { type: Bearer, credentials_file: monitor.token }
    http_sd_configs:
      - { url: "https://gateway-1.example:7400/metrics/targets", tls_config: *tls, authorization: *token }
      - { url: "https://gateway-2.example:7400/metrics/targets", tls_config: *tls, authorization: *token }
    # The next job has the sums of these series, which here would number fleets times gateways.
    metric_relabel_configs:
      - { source_labels: [__name__], regex: "folkring_fleet_.*", action: drop }
  # Each of these targets describes the whole cluster.
  - job_name: folkring-cluster
    metrics_path: /metrics/cluster
    tls_config: *tls
    authorization: *token
    http_sd_configs:
      - { url: "https://gateway-1.example:7400/metrics/cluster/targets", tls_config: *tls, authorization: *token }
      - { url: "https://gateway-2.example:7400/metrics/cluster/targets", tls_config: *tls, authorization: *token }
