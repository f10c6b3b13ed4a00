# The alert for a solo partition never fired

A model testing 0.4.0 found it with a real Prometheus. The rule took the minimum over all processes, so one that denied the outage hid it. A validator that is cut off denies it, and so does any process whose own opened partitions are healthy, since those share one label.

The rule now takes the maximum, and leaves out processes that know that they are cut off. `each_fault_raises_its_alert_and_health_raises_none` replays the scrapes of two processes that disagree. The cost is that a process which has missed a merge, and still reaches some peer, keeps the alert firing until it catches up.
