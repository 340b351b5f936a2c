# The audit charged two devices to one bucket while a restore was pending

**State:** fixed, in the audit's judge. The product did not change.

**Found by:** the audit, in seed 740170, and then in 6 of 30 rounds of `nodes 4 3; whole; side 4 bbbb,nnbb; rebuild 4; w 1; chg; w 2.5; heal; unside; ready`.

**How it showed:** a `budget` violation of 19 to 728 bytes over a burst of 1,500 or 8,000, a few seconds after the restore's answer.

**Cause:** the records show two devices of one member. In seed 740187, the device from before the rebuild stayed on the cut-off relay 4, which resent it 15,438 bytes in 4.5 s.
A new device, with a new token, played the restored room on relay 1, and was resent 12,385. Each relay kept the budget, and the sum did not.

The restore had answered `pending` and named relay 4. That [promises nothing](../../docs/promises.md#4-durable), and a budget binds from its acknowledgement.
The `removed` check knew this, but `budget` took the answer for an acknowledgement. A rebuild beside a running relay is also more than one node's fault, and the runbook stops every node first.

**Fix:** under a restore that is pending on a relay, what that relay sends to devices from before the rebuild is held to the same budget by itself. All else shares one bucket as before,
and so do those devices once a later change is acknowledged. Of four kept records, three failed before. All pass now, with the same count of resends checked, and up to 100.0% of a burst used.

Two new rounds pass, of which the earlier judge fails one.

**Test:** `TestOnlyADeviceThatAPendingRestoreLeftBehindHasItsOwnBucket` in `tools/audit/judge`. Seven of its eight cases are real violations, which must still fail.

**Cost:** none. [The promise](../../docs/promises.md#2-budget) says what holds meanwhile. A person who uses both devices at such a time does have a burst on each.

**What failed:** the product cannot do better, on paper. The cut-off relay keeps its whole burst, so the restored rooms could resend nothing until it was back.
Two rounds tried for the same overlap under one fault, with `side R bbbb; cut R *; w 6; rejoin`. In neither did two devices of a member play at once, so they show nothing about that.
