# A recorder goes on writing to the nodes' former archive

**State.** Open.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** A later lesson's 10 files went to the old archive. `recordings erase` looked in the new one, exited 0 with "Nothing was erased here", and left them. 3 of 3 runs. It was seen again at 0c340462.

**To repeat it.** Start a recorder with no `--archive`. Restart the nodes one at a time with another `archive`. Record a lesson, and erase it.

**Cause.** `recordCommand.Run` in `cmd/brightrelay/record.go` reads the setting once. The manual does not say to restart recorders.
