# Downloads under Cubic and BBR

The lab's downloads had only Reno, which servers no longer use. `control` now also takes `cubic` and `bbr`. Reno's results are unchanged, by the hash of all sends on four scenarios.

A model ran Linux's own TCP through the viewer's link emulator, alone on the link, with a round trip of 50 ms. These are mean queues in ms over 25 s, as the kernel's; the lab's. There was one run, on a busy machine.

| Flows | 10 Mbit/s, a buffer of 50 ms | 3 Mbit/s, 300 ms |
| --- | --- | --- |
| One Cubic | 41; 43 | 256; 270 |
| Four Cubic | 46; 43 | 280; 277 |
| One BBR | 36; 37 | 51; 69 |
| Four BBR | 50; 48 | 184; 181 |

The outlines were written before the kernel's figures were in, and no constant was then changed. BBR's window has six packets of headroom, as a guess at what Linux adds for its batches.

Only the queue was compared. Drops were not, nor what a lesson gets beside the download. Four of the kernel's BBR flows lost 11.6% in the short buffer, and every other case 1.2% or less.

Later a lesson was measured beside them. It lost a third of its packets beside four of the lab's BBR flows, and under a tenth beside the kernel's. The outline ignored loss, and Linux sends only as many packets as arrive for a round after one.
With that added, the lesson loses a fifth, and the queues above still hold. So the lab's BBR is still the harder rival. [The rule for an overload](overload.md#downloads) has the runs in Chromium.
