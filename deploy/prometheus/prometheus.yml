# Put this file, tickarena-alerts.yml and the prometheus-targets.json of `tickarena init` into
# /etc/prometheus. The alerts and the dashboard expect the job name "tickarena".
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - tickarena-alerts.yml
scrape_configs:
  - job_name: tickarena
    file_sd_configs:
      - files: [prometheus-targets.json]
