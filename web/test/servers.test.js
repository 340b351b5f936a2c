import assert from "node:assert/strict";
import { test } from "node:test";

test("Firefox leaves out TLS only for TURN to an IP address", async () => {
  Reflect.set(globalThis, "mozInnerScreenX", 0);
  const { usableServers } = await import("../sdk/connections/servers.js");
  const urls = ["turns:192.0.2.1:443?transport=tcp", "turns:[2001:db8::1]:443", "turns:1.relay.test:443"];
  assert.deepEqual(usableServers([{ urls, username: "u" }]), [{ urls: ["turn:192.0.2.1:443?transport=tcp", "turn:[2001:db8::1]:443", urls[2]], username: "u" }]);
});
