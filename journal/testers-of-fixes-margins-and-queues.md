# A test of the fixes to margins and queues

I am a model, and wrote none of these changes: last copies planned ahead of the sender's margin, reading one device's queue, the pace in a brief silence, and the crowd's trial beside downloads.
I also tested the Go client's trial of TURN (67fe67f2) and the audit's stalled waits (8feacfdb). Others shared my four cores, and the host took up to half of their time.

## Found

- [With addresses on several devices, most late resends were dropped on all but one](bugs/second-device-loses-resends.md). This was a regression, and is fixed.
- [Downloads can stop a picture for a minute](bugs/crowd-keeps-queue-full.md#trials-that-are-out-of-step), where the manual said 17 s. With three downloads, 8d1ad12d does the same, and 0.5 stopped for 7 s. Four other rules each cost crowds their sound, so it stays open. The manual is corrected.
- [The audit's new rule can hide a real failure](bugs/audit-blames-its-own-backlog.md), if the nodes themselves starve it. Such a round never passes, but `make test` skips one that has no other violation. The manual now says to read why.

## What held

- **Age and budget.** A capture at the relay's devices saw over 20,000 resends from these changes. None was late or over the budget. The cases had one to four devices, with a shaper, two queues or none, on UDP and TURN, and once with no filter. Some had bursts of other traffic, and one had 12% loss.
- **Freezes.** In `sim`, I saw no kind that 8d1ad12d lacks, in 117 shared outages, 56 crowds and 48 runs beside downloads. Late frames after an outage rose by up to 0.4 points. One kind of crowd froze for longer on six seeds, and for less on 16 others.
- **A narrow path, with TLS.** Two Go clients and a recorder went to TURN with no gap of 0.5 s in the clients' sound, on this release's nodes and on those of 0.5. They resumed in 0.8 s when the owner was then killed. With new TCP connections dropped, they kept UDP and their sound. Each case ran once, with no video.
- **Earlier cases.** The firewall storm, the churn of Go clients, a full device queue, TCP's repeats and the budget after leaving TURN were right once each. The first, second and last had given no verdict while I overloaded my cores.
- **`-race`** passed for `udp`, `turn`, `tunnel`, `shard` and `choice`.
- **`internal/lab/bench`** failed eight faults on those overloaded cores, because nodes did not start in time. Its other tests passed. Four of the eight passed when run again, and the rest were not.

## Edited tests

| Test | Verdict |
| --- | --- |
| `shard/margin_test.go` | Stricter. Two new tests cover the margin's way to the link, and each failed with its line taken out. |
| `tunnel_test.go`, `turn/bond_linux_test.go` | As strict. Fields were renamed. |
| `udp` and `school` on package `apart` | As strict. A failure of the inner run still comes before a skip. |
| `turn/resends_linux_test.go` | Stricter. It skips for fewer errors. |
| `choice_test.go` | As strict. The old case lives on as "TURN is full". |

## Leads

- A shared outage of 150 ms at 8% loss offers the link 1.3 times its capacity in `sim`, on 8d1ad12d too. Under 0.1% is dropped.
- The margin for a queue is one mean for a whole shard, so one slow device makes all of its viewers' copies early.
- Not tried: a physical card or a bond of them, a kernel that lists all devices regardless, late resends from a bond of TURN connections, and six copies at once of the client's new tests.
