# A newcomer's trial of the manual

A model tester used commit 58310020 with only the README, the user pages and what the programs print.
Everything ran on loopback and two cores, with two headless Chromium tabs and fake cameras at 5 frames a second. Each figure is from one run.

## What was tried

| Task | Result |
| --- | --- |
| The README's first command | Each tab played the other's camera. |
| A new application, with the SDK from a local git URL | The waiting room, a mute and a chat message worked. Seven webhooks were verified, and an unsigned one was refused. |
| That application on three `serve` nodes from the linux-amd64 archive | After `kill -9` of the room's relay, both pages reconnected in 0.54 s. The mute held, and a message sent during the fault arrived. `backup` worked with that node down. |
| The example | Every step worked, including the failover, the bill and the export. |

TLS, separate machines, systemd, Docker, a restore and a bundler were not tried.

## Guesses and mends

| Guess | Mend |
| --- | --- |
| How to build one archive. The tester ran `make release`, and stopped it after the first of three. | `deploying.md` gives `PLATFORMS=linux-amd64`. |
| How later commands find the unpacked binary. | It says to put the directory on `PATH`. |
| Where an import map points. The first guess, `index.js`, is wrong after an install from git. | `browser-sdk.md` gives the path for both kinds of install. |
| What an "unparsed body" is in Node.js, and where `webhook.key` is. | `api-clients.md` reads the body in its sample, and names the directory. |
| Whether the operator's page needs a key. | `example.md` says to use the printed one. |
| Why the first bill says "Recording: not ready yet". | It says that a second bill follows. |
| What the export needs, and whether it works after Ctrl-C. | It names ffmpeg, and says that Ctrl-C deletes the recordings. |

## Product faults

The first three are mended.

- The SDK installs as version 0.2.0, while the changelog's last release is 0.4.
- After a gap, `recordings export --archive …` suggests `brightrelay recordings manifest ROOM`. As printed, that fails with `missing flags: --archive=PLACE`.
- The example's student still sees "this member may not publish a microphone" after "Allow to speak".
- The example's failover left gaps of 2.8 and 3.2 s in the recorded cameras, and 1.1 s in the audio. The cause was not found. The slow cameras and the busy machine may have added to it.
