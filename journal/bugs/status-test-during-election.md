# A test of `status` read no missing bytes once

`test_sealed_data_on_failed_nodes_is_reported_with_its_age` got `repair_bytes` 0 in a run of the suite with seven workers on 8 CPUs and a third of steal time. It passed three repetitions.

The report was not recorded, so the cause is a guess: an election, during which `status` marks the redundancy as unknown. The test now waits up to 10 s for a known redundancy, and applies its earlier assertions to that report.
If the figure was 0 in a known report, it will fail again.
