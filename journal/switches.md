# Switches that are off by default

A default must be right and safe, so no switch here fixes a wrong answer. Each is off because it needs something that only its user knows or has,
or because it exists to measure. A comment beside each says what it gains and when to set it. This page is for those that have no entry of their own.

| Switch | Gain | Why it is off |
| --- | --- | --- |
| `--zone` | A standby in another zone outlives the loss of a whole one. | A node cannot find out what it shares with another. Guessing from addresses would be wrong behind a NAT. |
| `--dedicated-cores` | [A fifth more lessons](dedicated-cores.md) on three relays. | On shared cores, resumes after a death can be late. |
| `--plain-http` | One TLS layer and one certificate fewer. Not measured. | Tokens and the API key would cross the network in the clear. |
| `--metrics-listen` | A scraper needs no key that can also delete lessons. | It is a port without authentication. |
| `--pprof` | Profiles from a running relay. | Taking one costs the relay time. |
| `bench --witness-port` | A capture at the relay decides whether a resend was too old, a stream began without a keyframe or media followed a removal, so the test network does not. | It needs root on each relay's machine, and on one machine there is no transit to excuse. |
| `dev --link` | A page can be tried under loss. | A first look should show the product on a good link. |
| `OnBitrate`, `OnTrackBitrate` | The relay can slow a publisher down before it takes a picture from a viewer. | The Go client has no encoder. Pacing at a lower rate than the caller encodes at would only build a queue. |
| `Conduct`, `Quirks` | Load tests can repeat a run, stand for the SDK, or misbehave. | They are for judging a relay. |
| `-take-out`, `-previous` | Tests that rebuild the core without each mechanism, or upgrade from an earlier program. | One takes minutes, and the other needs that program. |
