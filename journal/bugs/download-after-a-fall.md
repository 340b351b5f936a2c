# A download after a fall stops the picture

Open. A model tester saw it in `sim`, and did not look for the cause.

The link has 6% loss in bursts of 30 ms, and 28 ms of delay. Its downlink falls from 4 Mbit/s to 900 kbit/s with a queue of 60 ms. Eight seconds later a `competing_flow` runs for 20 s.
Over both views of ten lessons on the SDK, pictures froze 8% of 45 s, and the longest stop was 18 s. The sound was 0.2% late. 9cdb8be froze 15%.
