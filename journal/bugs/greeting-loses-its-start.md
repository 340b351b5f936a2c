# An assistant's greeting loses its first words

**State:** open. A model found it at f56a07b1.

**How it showed:** a program greeted a student as soon as `people` listed them. The first 150 to 350 ms were never heard, or up to 650 ms at 15% loss, and it was told `spoken`.

**Cause:** a roster lists a member before their media is connected, and does not say so. The gateway cannot know better.

**Next:** have the roster say that, and the gateway list someone only once they can hear. No fix has been tried.

**Test:** `greeting` in `TestPrograms` may fail.
