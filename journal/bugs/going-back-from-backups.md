# Going back from backups stopped the ledgers

A model testing 0.4.0 found it. The upgrade's steps said to copy each data directory, and other pages allow only `validator backup` for that. Every validator that went back from such a copy had lost its votes.

That mark is right, since a backup can't know that the whole network stopped with it. The steps now ask for a plain copy of the stopped network, which is what the finder's control does, and that passed. No code changed, so there is no new test.
