# Scrapes the cluster of docs/deployment.md. Beside this file go alerts.yml, the cluster's ca.pem, and a token:
#   tollgate credential issue prometheus --scope metrics > prometheus.token

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tollgate
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: prometheus.token }
    static_configs:
      - { labels: { zone: east }, targets: ["east-1.example.com:7400", "east-2.example.com:7400"] }
      - { labels: { zone: west }, targets: ["west-1.example.com:7400", "west-2.example.com:7400"] }
      - { labels: { zone: north }, targets: ["north-1.example.com:7400", "north-2.example.com:7400"] }

  - job_name: tollgate-witness
    scheme: https
    tls_config: { ca_file: ca.pem }
    static_configs:
      - { labels: { zone: east }, targets: ["east-w.example.com:7400"] }
      - { labels: { zone: west }, targets: ["west-w.example.com:7400"] }
      - { labels: { zone: north }, targets: ["north-w.example.com:7400"] }

  # Each process of the index, at its --metrics-listen. Leave out ca_file if its certificate is from a public authority.
  - job_name: tollgate-index
    scheme: https
    tls_config: { ca_file: ca.pem }
    static_configs:
      - targets: ["index.example.com:11401"]
