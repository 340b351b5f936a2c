# Sound once stopped for 3.8 s with no known fault

**State:** open, and not traced.

**Found by:** the audit's seed 9311 on 518e45d0, which failed `resume`. Its record was not kept, so it is not known whose sound stopped, or when.

**How it showed:** in that one round. The seed was played eleven more times on the same build, on four cores of a busy host. Seven passed, and four were inconclusive since the audit was stalled. None had a violation of `resume`.

**Cause:** unknown. In those rounds, two had gaps in the sound of over a second that no fault explained. The longest was 1.8 s, and the audit's own stalls covered nearly all of each. In the worse of the two, rooms also moved off healthy relays.
So a stall of a relay that the audit did not share is a guess, and no more.

**Fix:** none.

**Test:** none shows it. Play `bin/audit --seed 9311 --keep DIR`, and keep the record of a round that fails.

**What failed:** two scripts that repeat the parts of the round in which a healthy relay is timed. One made and restored rooms eight times with no fault, over 1,362 feeds. The other played its cuts, joins and drain three times. Neither had an unexplained gap of over a second.
