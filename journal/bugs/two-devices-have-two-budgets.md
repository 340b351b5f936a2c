# A member with a device on each side of a cut has two bursts

**State:** open. A model found it, and 0.7 has it.

**How it showed:** a relay was cut from the others, and a member's device stayed on it. The member joined the new owner from a second device. With a burst of 4,000 bytes, the audit counted up to 4,746 above the ratio:

```sh
make audit ROUNDS=1 SEED=93008 AUDITFLAGS='--lessons 3 --script "nodes 4 3; side R nbnb,nnbb,bbbf,fbbb; cut R *; w 1; rejoin; w 25; unside; heal; ready"'
```

**Cause:** a bucket is a connection's. Two relays share the burst only in that neither resends to a silent client, and here neither client is silent.

**Considered, and not built:** an owner with no store keeps half of the burst, and a new owner the other half while the member's earlier client is listed under a former one. The cut-off relay cannot know of a second device, so every lesson would have half of its burst in any outage of the store.
That burst then no longer covers 300 ms in a class of eight. It also leaves the first second of a cut, before the old owner knows of it.

**Test:** `TestACutOffOwnerLeavesSomeOfTheBurstToAMembersNextDevice` is expected to fail.
