# A slow store keeps the places of people who have left

**State:** open. A model found it at f56a07b1.

**How it showed:** the store's members stood still for 1.35 s in every 1.55 s. All lessons of a full cluster ended, and 15 s later every new one got `full`. If a relay then died, its empty rooms could not be deleted.

**Cause:** each wait of over 0.8 s makes an owner reserve its members' places, and only 1.5 s with no such wait clears them.

**Next:** date each reservation, and drop one whose client has gone once the store has answered a later call. No fix has been tried.

**Test:** `TestOneWhoHasLeftIsUnlistedThoughTheStoreIsOftenSlow` is expected to fail.
