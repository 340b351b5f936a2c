# Media between a direct client and a new member may resume late

**State:** open.

**Found by:** a model that read the manual.

**How it showed:** [the audit](../../docs/audit.md) does not time these feeds, since after a fault they may take seconds more than the 3 s.

**Cause:** not traced.

**Fix:** none.

**Test:** none. The audit has such members, and could time them.
