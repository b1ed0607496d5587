# Rules for the metrics of services, which Spring Boot publishes at /actuator/prometheus.
groups:
  - name: quorate-services
    rules:
      - alert: QuoratePreparedTransactionOld
        expr: max by (resource) (quorate_prepared_oldest_age_seconds) > 120
        labels: {severity: critical}
        annotations:
          summary: "A transaction of {{ $labels.resource }} has been prepared for {{ $value | humanizeDuration }}, and keeps its locks"
          runbook: docs/guides/prepared.md#old-prepared-transactions
