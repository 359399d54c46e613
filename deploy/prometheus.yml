# An admin listener answers on loopback only, so Prometheus runs on the node's
# host, as a server or as an agent that forwards with remote_write. To scrape
# from another host, give the node a monitor address.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: oncesig
    static_configs:
      - targets: ["127.0.0.1:7401"]
