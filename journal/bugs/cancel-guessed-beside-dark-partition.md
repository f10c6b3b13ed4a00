# `cancel` guessed its booking beside a dark partition

A tester (a model) used one key in two partitions. With one of them dark, `cancel` ended the other booking and only warned.

`home_of` now fails if any partition gave no answer, and names the `--partition` in which it found the key. So `cancel`, `confirm`, `extend` and `attest` need that flag during an outage. `a_cancel_does_not_guess_its_booking_while_a_partition_is_dark` shows it.
