# Two members who were left with a former owner lost each other's confirmed messages

**State:** fixed.

**Found by:** the audit's seed 9330, which had 5 violations of `messages`. Its record was not kept, and the seed passed when it was played again.

**How it showed:** a partition kept two members with the former owner for 29 s, where they went on talking. When it healed, one reached the new owner a moment before the other. What the first sent in that moment was confirmed, and never arrived.
A script that lets them follow 6 s apart had 38 such violations:

```sh
bin/audit --seed 9330 --script 'nodes 5 5; side ABC ffbb,ffb; cut ABC *; w 27; unside; side ABC nfbb,nfb; w 6; unside; heal; whole'
```

**Cause:** the new owner had not heard either for 20 s, and so counted both as gone, for every sender. But to each other they had been away for only that moment.

**Fix:** for a sender who comes from another relay, an absence counts only from the sender's own arrival. That holds for whoever the record had in the lesson when it lost sight of the sender, so it also outlasts a second move.
The script then had no violation. A page that first joins at the new owner never saw those who are behind, and skips them as [the manual](../../docs/messages.md#who-gets-them) says.

**Test:** the cases "between two who were left" of `TestWhoGetsAMessageAndWhatItsSenderIsTold` in `internal/control/lesson`, and the four after them.

**Cost:** if someone really went meanwhile with no `leave`, the latecomer's sends of the first 20 s wait, and then name them as `undelivered`. The others get those messages at once.

**What failed:** all on paper. The former owner's evidence comes too late, or never if only the clients' side heals. A new wait for every sender would fail the sends of those who moved in time.
