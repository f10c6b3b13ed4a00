# A founder that had left a ledger couldn't be backed up

A model found it while testing the new check of backups, before any release had it. The check demanded the folders of every ledger whose genesis has the key, which a new disk lacks if the config omits that ledger. It now demands only those of the ledgers that the config has. The test is `a_founders_disk_needs_no_folder_of_a_ledger_that_its_config_omits`, and there is no cost.
