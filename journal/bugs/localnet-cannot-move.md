# A localnet's directory couldn't be moved or copied

- **Found by** a tester (a model).
- **How it showed.** A moved localnet didn't start. A copy's configs led to the original's disks.
- **Cause.** The configs have absolute paths.
- **Fix.** On resuming, each config's paths are changed from the directory that it was written in to the present one. Relative paths would not have served the localnets that exist.
- **Test.** `a_localnet_resumes_from_a_directory_that_has_moved` in `chimera/tests/failures.rs`.
- **Cost.** A config that is changed so loses its comments. A copy has the original's ports, so only one runs at a time.
