# Groups miss their targets on some seeds

**State:** open. A model [found it](../testers-of-shared-links.md) in `sim`.

**A tight school with a short buffer** should have under 1% of its frames late. For 25 students on 8 Mbit/s and 30 ms, some seeds have up to 2.5%. On 16 Mbit/s and 15 ms, none of 24 has missed since [the later changes](../shared-links.md#later-changes).
The link overflows for 2 s before its first share. Later, publishers that rested resume together into a share that nothing has tested.
Setting the first share after 0.8 s of trouble, and not 1.2, took the second link from 0.9 to 0.7%, but gave two of eight strangers a share.

**A link with 15% loss at such a school's address** should keep 95% of its rate. Three sets of six seeds gave 91, 97 and 98%. Why was not traced. Probably its loss passes for the school's, so that it is invited again.

**24 viewers on 4.8 Mbit/s and 500 ms** should have under 2% of their sound late. About one seed in 100 has more, and at worst 18%. While people keep joining, two cuts seem in vain, and the group bears its own queue as a download's for 20 s.

**Tests:** a case of `TestHardLinksMeetTheirBoundsOnEverySeed`, and `TestLossyLinksAtASchoolsAddressKeepTheirRatesOnEverySeed`, in `internal/lab/edgecases`. Both are expected to fail, and `TestAGroupDrainsADeepBufferOnAnUnluckySeed` may.
