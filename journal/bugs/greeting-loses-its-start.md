# An assistant's greeting lost its first words

**State:** fixed. A model found it at f56a07b1.

**How it showed:** a program greeted a student as soon as `people` listed them. The first 150 to 350 ms were never heard, or up to 650 ms at 15% loss, and it was told `spoken`.

**Cause:** a roster lists a member before their media is connected, and does not say so. The gateway cannot know better.

**Fix:** an assistant's roster says who is still `connecting`, and the gateway lists a newcomer only after that. The tester's script then lost 0 ms in five of five greetings.

**Cost:** one more roster for each assistant at each join. Nobody else gets it. Someone whose media never connects is never in `people`.

**Test:** `greeting` in `TestPrograms`, and `TestOnlyAnAssistantIsToldWhoCannotHearYet`.
