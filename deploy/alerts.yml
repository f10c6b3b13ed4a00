# Example Prometheus rules. Scrape /metrics of your validators, gateways and archives under the job name "chimera".
# The partition "*" stands for all that have opened by themselves, and `chimera status` names those concerned.
# increase() misses what a process counts before its first scrape, so alerts on single events also look at young processes.
groups:
  - name: chimera
    rules:
      - alert: ChimeraProcessDown
        expr: up{job="chimera"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} doesn't answer. Read its log: it stops on a failed or full disk."
      - alert: ChimeraLedgerWithoutQuorum
        expr: max by (ledger) (chimera_status_spare_weight) < 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.ledger }} has no reachable quorum. `chimera status` names the missing validators."
      - alert: ChimeraPartitionSolo
        # One process is enough, since others may not run that partition. One that is cut off may have missed the merge.
        expr: max by (partition) (chimera_status_solo unless on (instance) chimera_status_trouble{kind="cut_off"} == 1) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.partition }} takes no bundles. `chimera move --all` brings free items home."
      - alert: ChimeraWritePending
        expr: chimera_status_oldest_pending_seconds > 10
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "A write in {{ $labels.partition }} has no outcome at {{ $labels.instance }}."
      - alert: ChimeraOverloaded
        expr: sum by (instance) (rate(chimera_api_outcomes_total{result="overloaded"}[2m])) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is turning operations away."
      - alert: ChimeraDoubleSigning
        expr: sum by (partition) (increase(chimera_double_signings_total[15m]) > 0 or chimera_double_signings_total > 0 and on (instance) chimera_uptime_seconds < 900)
        labels: { severity: page }
        annotations:
          summary: "A validator signed twice in {{ $labels.partition }}, and is being removed. Its key may be stolen."
      - alert: ChimeraValidatorsMissing
        expr: min by (ledger) (chimera_status_missing_validators) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.ledger }} is missing {{ $value }} validators."
      - alert: ChimeraNodeBehind
        expr: chimera_status_ready == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has not caught up with {{ $labels.partition }}."
      - alert: ChimeraLedgersDisconnected
        expr: max by (ledger, toward) (chimera_status_connected offset 1d) == 1 unless max by (ledger, toward) (chimera_status_connected) == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.ledger }} and {{ $labels.toward }} overlap too little, and were connected a day ago."
      - alert: ChimeraMovesUnfinished
        expr: chimera_status_unfinished_moves > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Units have been on their way between partitions for five minutes."
      - alert: ChimeraHandoverUnfinished
        expr: chimera_status_unfinished_handovers > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A partition is still on an old validator set. Keep the old validators running."
      - alert: ChimeraBookingsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(chimera_api_wait_seconds_bucket{class="book"}[5m]))) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "One booking in a hundred at {{ $labels.instance }} takes over a second."
      - alert: ChimeraDiskDamaged
        expr: increase(chimera_log_gaps_found_total[1h]) + increase(chimera_bad_pieces_found_total[1h]) > 0 or chimera_log_gaps_found_total + chimera_bad_pieces_found_total > 0 and on (instance) chimera_uptime_seconds < 3600
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has found damage in {{ $labels.partition }}, and repairs it from its peers. Check the disk."
      - alert: ChimeraStateDiverged
        expr: max_over_time(chimera_diverged[15m]) > 0 or increase(chimera_divergences_total[15m]) > 0 or chimera_divergences_total > 0 and on (instance) chimera_uptime_seconds < 900
        labels: { severity: page }
        annotations:
          summary: "The state of {{ $labels.partition }} at {{ $labels.instance }} differed from the certified one. Check the machine's memory."
      - alert: ChimeraNodeUnfit
        expr: chimera_status_trouble{kind=~"cut_off|stuck_disk|stalled|wrong_clock|shared_key|dropped_fork|certificate_expired"} == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} runs, but has the trouble {{ $labels.kind }}. `chimera status` there says more."
      - alert: ChimeraNodeNeedsAttention
        expr: chimera_status_trouble{kind=~"time_ahead|not_admitted|certificate_expiring"} == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has the trouble {{ $labels.kind }}. `chimera status` there says more."
      - alert: ChimeraArchiveBehind
        expr: chimera_archive_lag_seconds > 60
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The archive of {{ $labels.ledger }} is behind in {{ $labels.partition }}, so lost disks would lose blocks. Its /readyz says why."
