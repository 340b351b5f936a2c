# A slow store keeps the places of people who have left

**State:** fixed. A model found it at f56a07b1.

**How it showed:** the store's members stood still for 1.35 s in every 1.55 s. All lessons of a full cluster ended, and 15 s later every new one got `full`. If a relay then died, its empty rooms could not be deleted.

**Cause:** each wait of over 0.8 s makes an owner reserve its members' places, and only 1.5 s with no such wait cleared them.

**Fix:** a reservation is dated. It ends once the store has answered a call that began after its member had gone, or has listed the client that came in its place. A relay tells its lessons of such answers also while it counts as isolated.

**Cost:** someone who left just before the store's last answer cannot return without it.

**Tests:** `TestOneWhoHasLeftIsUnlistedThoughTheStoreIsOftenSlow`, `TestAPlaceIsKeptUntilTheStoreAnswersACallFromAfterTheLeave` and `TestThePageBeforeAReloadStaysListedOnlyUntilTheNewOneIs`.
