# One answer crashed a relay, or starved its shard

**State.** fixed

**Found by.** A model-run outside test of the signalling protocol, and another of the packet path.

**How it showed.** An answer with an `a=ice-ufrag` of 600 characters made the relay panic at its first probe. The client then joined the standby, which died too, and the store lost its quorum. With an `a=ice-pwd` of 180,000 characters, 4 Mbit/s of forged replies kept a shard 98% busy, and other rooms got a quarter of their packets.

**Cause.** `parseDescription` took credentials of any length. `stun.MustBuild` panics on a USERNAME of over 513 bytes, and each reply was hashed with the whole password.

**Fix.** Each has 256 characters at most (RFC 8839, 5.4), in offers and answers. STUN messages are built only from parts that cannot fail, so no `MustBuild` is left.

**Test.** `TestICECredentialsAreBounded`, and `FuzzJoin`, whose seeds go from the answer through the handshake to the probes. Both fail on ce391a4, the second with the panic.

**Cost.** None.

**What failed.** A limit on each session's STUN packets was rejected: it would have to come before the signature is checked, so a bystander could spend it.
