# List every server's monitor address from the cluster file, the doors' too. The rules expect
# this job name, and one cluster to a Prometheus.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: tollgate
    static_configs:
      - targets: ["db1:7102", "db2:7102", "db3:7102"]
